# J73: a recovered log began at a checkpoint that only a liar held

**Found by** an independent reading of the manual, the journal and the code of 5b613b91.

**How it showed.** On real processes, one seat's store was two checkpoints ahead of all others, and did not serve them after `recover`. The cell found no majority.

**Cause.** The new log began at the newest proven checkpoint, whoever held it.

**Fix.** It begins at the newest that two variants hold, if the journals lead from there to the same last round, and three variants have a store that is not ahead. A store that is ahead is not named for a seat until the others have made its checkpoints again.

**Cost.** The seats execute a few more rounds.

**Test.** `TestALiarCannotStopARecoveredCellByKeepingItsNewestCheckpoint` and `recovery/lone_test.go`.

**What remains.** With stores of only two other variants, either start needs a variant that may be the liar. To offer both, the new log would have to hold rounds from before its first state. That was not built. `recovery.TestNoLiarOfThreeExecutorsCanKeepTheFirstCheckpoint` is expected to fail.

That the cell refuses when two variants return with rounds that the new log lacks is no bug. One of them is honest, so clients may have been answered from those rounds, and only the operator can choose between the two histories.

## Attacked

In 55 recoveries under load, all variants but one had slow disks before the crash, so that one store could be ahead. No confirmed write was lost, and the cell was whole within 5 s.
