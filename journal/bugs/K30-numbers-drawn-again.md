# K30. An import or a recovery drew numbers again, and a recovery could undo a revocation

## How it showed

The hunt took it from the documents. Three tests then showed it on real processes.

- After a recovery from old folders, the cell drew 2,869, and the lost rounds had drawn up to 2,871.
- After an older backup and then a newer one were imported, the fencing tokens fell by 1.8 million.
- A revocation was confirmed while the executors stood still. The monitors' disks were then lost, and the certificate was let in again.

## Cause

A recovery went on from the last base that it found. An import leapt by the age of its own backup, which says nothing about the imports of other backups.
A revocation was confirmed once the monitors had it, and `recover` read none from the rounds before its first checkpoint.

## Fix

- All clusters share one line, of 2^18 numbers for each second since 2025 (`core/numbering`). An import or a recovery sets the base to where the line is now. An import waits for the next whole second, so two never get the same.
- The rules have no step that raises the base, and stay as they are. `recover` ends its log with a round that cuts a checkpoint, and in which the host rewrites the base among the changes
  (`executor/leap.go`). Two variants certify that as any other. Each seat then drops its machine and starts another on the checkpoint. Every recovery does so, since old copies cannot be told from the true folders.
- After the leap, the inodes of lost rounds would look deleted to `collect`. So every recovery notes the line in the monitors' state (`lost_below`), and `collect` spares every blob below it.
- A gateway confirms a revocation only after a later write has been voted on, and a seat syncs a round that revokes. `recover` takes revocations from every proven round of every folder, and names them in each warning of a loss.
  An import has a new authority, so no old certificate is valid in it.

## Cost

Rounds, the state, the view and the status have a new field each, which only a recovery sets. After a recovery, as after an import, removing an older file frees no room in the store. A recovered cell waits for one more certificate before it answers. An import takes up to a second longer. Numbers take seven bytes afterwards.

`cert revoke` in a cell that has no majority of executors still bars the certificate, but answers `OUTCOME_UNKNOWN`, and must be repeated.

The leap rests on the clock of the machine that imports or recovers. A cluster that has never leapt is years below the line. One that has needs that clock to be behind by less than half the time since, at the rated load.
The old leap allowed a day there, but that very margin put a second import ahead of a third. If the clock is seen to be wrong, and after the line ends in 2056, the old leap is used.

A feed's cursors are not among these numbers: its readers must still forget theirs.

## Test

`TestARecoveryDrawsNoNumberOfTheRoundsThatWereLost`, `TestEachImportDrawsHigherNumbersThanAllBefore` and `TestARevocationIsConfirmedOnlyOnceARecoveryWouldKeepIt` fail without the fix.
`TestARevocationThatOnlyTheJournalsHoldIsKept` and the tests of `core/numbering` cover the parts. The last take over the demands of the old leap's test.

## Attacked

- **Held, on real processes:** a variant that lies in its changes, or withholds its digests, beside one honest variant at the leap (the cell waits, and goes on when the third is back); a variant that gets its rounds 3 s late; and every older test of `recover`.
  See `TestALiarAtTheLeapOnlyMakesTheCellWait` and `TestALaggardReplaysAcrossTheLeap`. By reading: the leap round carries no reads, and its checkpoint is audited as any other.
- **Broken, and fixed:** after a recovery from folders that were all old copies, which needs no `--accept-loss`, `collect` destroyed the contents of the lost writes. Before the leap it had refused, since their numbers were not drawn.
  Every recovery now sets `lost_below`, so no blob from before one is ever collected. `TestARecoveryThatSeesNoLossStillSparesTheContentsOfLostWrites` fails without that.
- **A test had been loosened, and is restored.** The leap took the trusted copy's head start, so a rival could win its seat, and `TestRecoverFromOneStandbyOnTheOperatorsWord` was changed to allow that. It then no longer showed that this copy's votes match.
  Now a vacant seat is kept for the trusted copy, which may delay a rival by 5 s. Two transcripts in `control/testdata/operator.txt` show both.
- A feed's cursor from after the backup skipped events in silence (`TestACursorFromBeforeAnImportSkipsNoEvent`). Rules 5 mend that (K30a).
  A cluster that has leapt before draws numbers again if the importer's clock is slow ([K30b](K30b-a-slow-clock.md)). The old leap stood a day of that, and failed in other ways.

A third reader read the later change to `lost_below`, and by reading found nothing.
