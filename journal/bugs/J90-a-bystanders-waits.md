# J90: one user more than doubles a bystander's p99 (open)

**Found by** an independent reading of the manual, the journal and the code of 5b613b91.

**How it showed.** [Earlier runs](../hostile-users.md) had 4.9 times, and 20 for a bystander who arrived during the attack.
On a9c50f9f, such a bystander's p99 rose by 66 times beside `creates`, 50 beside `xattr-writes`, 3.5 beside `bursts` and 1.5 beside `light-events`. With no attack the ratio was 0.96. She got no error, and her worst p99 was 461 ms.
That was one run, with the cell, the attacker and the bystander on the same three cores of a busy machine, so it overstates what the cell itself adds.

**Cause.** Not traced. A user who is alone may have the whole cell, so a newcomer first waits behind what that user has in flight.

**Why it is open.** No fix was tried. It is work on the flow control's speed, which needs an idle machine.

**Test.** `TestNoAttackMoreThanDoublesAnArrivingBystandersP99`, which is expected to fail.
