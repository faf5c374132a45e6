# MON5: after `begin`, one old disk undid the cell

## How it showed

It was found by independent testing of the monitors across partitions on 1270936f. A cell began again and confirmed writes. One machine of three rebooted with its old disk, whose log won the election. The writes were gone, and six stores were deleted within 3 s.

## Cause

A cell began again at term 1, and nothing told its two lives apart.

## Fix

A beginning has a number above every known life, and its log starts in that term. A monitor with a former life's log takes no part, and is refilled. Former stores are kept aside. A life that 0.7.0 began has no number, and is told from the former one by its eras. [lives](../lives.md) has the mechanism.

## Cost

A kept store takes room, and has an alarm, until an operator removes it.

## Test

In `internal/lab/sim`: `TestAMonitorWithTheLogOfAFormerLifeIsRefilled` and `TestAnOldLogDoesNotUndoALifeThatHasNoNumber`. With neither the number nor the eras, that plot breaks the oracle's rules. In `internal/daemon/warden`: `TestOnlyAStoreFromBeforeTheCellBeganAgainIsKeptAside`.
