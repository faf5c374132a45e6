# J63: with one of three monitors away, another's reboot needs an operator

Mended for a warden that is stopped in good order, and otherwise open. **Found by** a reading of the journal.

**Cause.** A monitor that has lost its warden's note cannot show that its disk was not rolled back, and the absent one may hold the only other copy of a write.

**A reboot** cannot be mended with three monitors. It looks the same as [O2b](../no-demotion.md#what-no-cell-can-do), in which to go on loses confirmed writes after one rollback. Four monitors go on.

**A restart of the warden** now needs nobody. Once its monitor has ended, a warden that is told to stop leaves the note in `/dev/shm`. The next takes it, if all of these hold.

| Condition | What it rules out |
|---|---|
| It could remove the file. | A second use, after the monitor has gone on. |
| The folder names the same last instance, and was not copied into place since. | A run in between under a warden that left the file alone, and a log that `recover` has installed. |
| The file system is in memory. | A disk that is put back with the note on it. |
| The file is at most 30 s old. | Machines that were shut down, replaced by a recovery, and started again. They ask their peers as before, and so hear of the later life. |

No instance runs between the two wardens, so the note is just what the first would have given the next instance. The rules of package `rejoin` are unchanged, and its model has that step already (`wardenStays`).
It would be fooled if, within the 30 s, the monitor ran under 0.7.0 or another user, and a file system's snapshot then undid that run.

**A warden that is killed** leaves nothing. The [high-water mark](../high-water-marks.md) could stand in, and that was designed but not built. It would need all of this:

- Every instance writes the note before it acknowledges, also one that is not known to be intact, in a part of the mark that 0.7.0 does not read.
- That part names its own instance, since 0.7.0 takes a mark over whole and may then leave it behind. It counts only if taking it over succeeded.
- The tests and outside checks that kill a warden to play a power cut must clear its marks, and then expect `--accept-loss`. About ten of them wait for `admit` in just this state.

**Cost.** A file in `/dev/shm` for each monitor whose warden was stopped.

**Test.** `TestWardensRestartBesideAnAbsentMachineWithNoOperator`, `TestARestartedWardenDoesNotVouchForAnOldCopy` and `highwater.TestANoteIsTakenOverOnceAndOnlyAsItWasLeft`. For a warden that is killed, `sim.TestAWardensRestartBesideAnAbsentMachineNeedsNoOperator`, with the tag `known`.
