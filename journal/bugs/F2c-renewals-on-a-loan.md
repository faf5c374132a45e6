# F2c: the cure for F2 let a holder that lags have users' renewals refused

**How it showed.** In the gateway's tests, twenty users had standing queues while a holder lagged by 0.4 s. Of one user's 2,500 renewals in five seconds, 1,290 were refused with `OVERLOADED`.
In a small cell, beside other users' heavy requests, 16 of 50 were. Before [the cure](F2-a-hundred-users.md) none was. So a liar could end the leases of a user who also had a bulk job.

**Cause.** Renewals and keepalives needed no room, but they did need the crowd's credit. The loan cuts that to a sixteenth, and another user's heavy request could overdraw it for longer than a call may wait.

**Fix.** What is withheld from the crowd below the rating is kept as a spare credit, which only renewals and keepalives of weight 1 may use, in equal turns (`releaseUrgent` in `gateway/pace.go`).

**Cost.** The loan does not hold a flood of keepalives below the rating at the gateways. The leader's admission still bounds it. No format or message changed.

**Test.** `gateway.TestTheLoanCostsTheCrowdNoRenewal`, which fails without the fix. `TestAFloodOfKeepalivesGetsNoMoreThanTheRatingAndStarvesNobody` bounds what the fix gives away.

**Attacked.** A second reader found that the spare credit also gave keepalives the whole rating in a starved cell, 256 times what it had allowed. There it is now at most the crowd's own credit
(`TestAStarvedCellHoldsAFloodOfKeepalivesDown`). Earlier flooders take no later user's turn (`TestAFloodOfKeepalivesCostsALaterUserNoRenewal`), and C17's reproduction passes.

Forty users also sent keepalives to real processes on four busy cores for 8 s, once in each case.

| Cell | With the spare credit | Without |
|---|---|---|
| Rated for 12,000 | no ejection, and no error for a bystander | not run |
| The same, with a holder that can do about half of that | it was overtaken, as in F2b | the same |
| Rated for 1,000,000, some sixty times the default | a healthy holder was overtaken and a bystander had errors, both before and after the change for starved cells | neither happened |

Single runs do not show that the spare credit caused the last. By reading it can: until such a cell is seen to be starved, the loan no longer slows keepalives.

A third reader read the later change. By reading, it holds. In a starved cell the crowd's renewals may be refused at a gateway while lease time runs.
