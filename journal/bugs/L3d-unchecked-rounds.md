# L3d, J9: rounds that nobody could check left no sign

**Found by** a review of the known limits on 5b613b91.

**How it showed.** If no third variant voted on a round or replayed it in time, a false write of a rotten seat and a liar reached every store with no sign.

**Cause.** A dissent without a dissenter was closed, or never opened, when too few could replay it.

**Fix.** Its rounds and times now go on a list in the monitors' state, which `status` shows for good. Each span is also a lasting alarm on the console, and fires the alert UncheckedRounds, which names its rounds (`monitoring/alerts_test.yml`).
It does not make the cell `DEGRADED`. A plain crash in a small pool adds to the list and no action can clear it, so that would hide real alarms for ever. An alert can be silenced span by span.

**Cost.** At most 16 spans in the state and in each view. A monitor of an earlier release keeps no list.

**Test.** `control.TestRoundsThatNobodyCouldCheckStayOnRecord`, `TestRoundsThatWereReplayedAreNotOnRecord` and `state.TestNoUncheckedRoundLeavesTheRecord`.

**What remains.** The false write itself. Two seats that agree beside a silent third send the same messages whether both are sound or both are false, and the cell must serve in the first case. Only a fourth seat would part the two.

The log is kept for such a dissent while it has room ([J9](J9-a-dissent-outlives-the-log.md)). With a tie, writes that met the damage must get other results when they run again, since their first results were the false ones.

## Attacked

On separate processes and under load, a seat of three stayed down for 40 s. The list outlasted an election, a restart and a recovery, but had a gap ([RD6](RD6-a-gap-in-the-unchecked-rounds.md)).
A rolling upgrade under load of a cell with no standby left three spans, each of which fires the alert.
