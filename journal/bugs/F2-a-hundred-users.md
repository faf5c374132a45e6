# F2: a hundred hostile users got a healthy executor ejected

**How it showed.** `TestAHundredHostileUsersEjectNobody` failed now and then. Mostly a `pebble` holder at over 1,700 MiB was overtaken just after the attack `pages`. Once it was `badger`, after `symlink-renames`.
The rating follows the cores and the serial stage does not, so a large rating on few cores shows it best: `GOMAXPROCS=32 taskset -c 0-7 go test ./test -run AHundred`.

**Cause.** The leader printed its gate's numbers five times a second, and the executors' heaps were profiled.

- **Nothing bounded what many users had in flight.** Each had its own allowance, and could overdraw it by a heavy request. Each was light at the leader, so its window for heavy names held nothing back.
  A weight of 100,000 was ordered in 0.4 s. Two seats took 0.9 s over it, and the third 2.4 s. Only then could the gateways see a lag.
- **The brake never engaged for it,** because the weight was within the rating and two seats kept up. The crowd's own floor was the rating too.
- **The host bounded its plans by calls,** at 8,192, and not by weight. A holder that lagged behind listings prepared thousands, and `pebble` had 330 MB of their records live, besides their names.
  Its heap then neared the limit, it used two to four cores, and it lagged further.

The infinite figure under `light-events` stands for a bystander's refused requests. Where that attack was traced, it had put a second of work before the seats at once.
The 1,528 MiB of `sqlite` were not the listings' doing. That attack's checkpoints were about 45 MB each, the live heap was 600 MB, and the collector lets the heap double while that fits the limit.

**Fix.**

- All users together have no more in flight than one who is alone (`gateway/crowd.go`). Renewals, keepalives and a user's first 32 of price are not counted. Those who wait for room are served equally (`line.go`).
  What waited while the cell stood still is answered `NO_MAJORITY`, which clients retry.
- The crowd has one credit, so one call overdraws it and not one of each user's. A user whose flood waits as errands is of the crowd.
- Once a holder lags by 0.25 s, the crowd may be held to a sixteenth of the rating, on a loan of 10 s. Its renewals and keepalives may still use what is withheld.
- The host prepares a weight of 32,768 at most, and executes nothing while 64 MiB of results await its journal.

**Cost.** No format or message changed. Users together get 64 ms of the rating in price for each round trip, and a third of that at one gateway of three. Throughput was not measured.
A liar that lags, or a hung holder, can hold users whose queues stand to a sixteenth of the rating for about 12 s, or for a tenth of the time. They need 1.5 s to regain it. Administrators are not slowed.

**What remains.** An attack that outlasts the loan can still have a holder overtaken, if that one cannot do the rated weight of it and two others can. To the cell it then looks just like a liar.
The uncounted 32 add up over thousands of names, and only the leader's admission bounds that. To bound it in the gateway would make every honest user queue in each pause of the cell. The long form of the test was not run.

**Test.** `gateway.TestAHundredUsersHaveLittleMoreInFlightThanOne` and the tests beside it; `executor.TestASeatThatLagsPreparesFewListings` and `TestASeatWithASlowJournalHoldsFewReplies`.
These are all the runs of the test on real processes, on a shared machine of 32 cores with a load average of 30 to 220. The cell was always rated for 32 cores.

| Cores | Failures before | Failures after | Fullest executor, before and after |
|---|---|---|---|
| 32 | 1 of 4 | 0 of 3 | 1,838 and 832 MiB |
| 8 | 2 of 4 | 0 of 3, and 0 of 4 with a first draft | 1,806 and 791 MiB |
| 4 | | 0 of 4 | 564 MiB |
| 8 and 4, under the race detector | | 0 of 2 | 470 MiB |

A hundred names also made all 34 attacks once, in the short form, with no ejection and 1,197 MiB at most. The test with one user passed 3 times of 3, and 2 of 2 under the race detector.

**Attacked.** A second reader found three things.

- The loan had honest users' renewals refused. That is [fixed](F2c-renewals-on-a-loan.md).
- F2a, open: twelve users who outlasted the loan had a holder overtaken after 21 to 22 s, 3 times of 3. It could do two thirds of the rated price (`TestALongFloodCostsASlowHolderNoSeat`).
- F2b, open: one that could do a quarter was overtaken after 2 s, within the loan, 3 times of 3 (`TestASuddenFloodCostsASlowHolderNoSeat`). By reading, the room goes by the two fast seats, so seconds of its work are ordered before anybody is of the crowd.

Four of the gateway's new tests were run on the code before the fix, and failed. By reading, the room cannot leak: it is taken in `Submit` and given back in `answer`, which every bundle reaches, also when it is lost or its leader goes.
By reading, the host's bounds cannot deadlock: rounds are prepared in order, one is always let through, a dropped preview gives its weight back, and the journal waits for no execution.
