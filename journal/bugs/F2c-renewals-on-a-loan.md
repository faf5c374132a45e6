# F2c: the cure for F2 let a holder that lags have users' renewals refused

**How it showed.** In the gateway's tests, twenty users had standing queues while a holder lagged by 0.4 s. Of one user's 2,500 renewals in five seconds, 1,290 were refused with `OVERLOADED`.
In a small cell, beside other users' heavy requests, 16 of 50 were. Before [the cure](F2-a-hundred-users.md) none was. So a liar could end the leases of a user who also had a bulk job.

**Cause.** Renewals and keepalives needed no room, but they did need the crowd's credit. The loan cuts that to a sixteenth, and another user's heavy request could overdraw it for longer than a call may wait.

**Fix.** What is withheld from the crowd below the rating is kept as a spare credit, which only renewals and keepalives of weight 1 may use, in equal turns (`releaseUrgent` in `gateway/pace.go`).

**Cost.** Neither the loan nor a starved cell holds a flood of keepalives below the rating at the gateways. The leader's admission still bounds it. No format or message changed.

**Test.** `gateway.TestTheLoanCostsTheCrowdNoRenewal`, which fails without the fix. `TestAFloodOfKeepalivesGetsNoMoreThanTheRatingAndStarvesNobody` bounds what the fix gives away.
