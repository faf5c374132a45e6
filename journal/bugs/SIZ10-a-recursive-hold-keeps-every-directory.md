# SIZ10: a recursive hold keeps every directory (open)

**Found by** the developer of the tree commands, in a search for others of SIZ2's kind.

**How it showed.** `retain -r --repeat` of 5,000 directories kept 421 bytes for each. That is 0.7 GB for a cell of 170 million files with a hundred in each.

**Cause.** `hold -r` and `retain -r` end only once no directory has changed, and keep the whole entry of each to ask.

**Why it is open.** A walk's trail has what they need in a file, but they also ask whether a directory has been dealt with, and may hoist one. That was not tried.

**Test.** `TestARecursiveHoldKeepsLittleOfEachDirectory`, which is expected to fail.
