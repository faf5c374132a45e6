# L7. Nested folders hung the warden

## How it showed

A liar nested 20,000 folders and exited. It was condemned, and kept its folder and key, and its warden could not be stopped.

## Cause

The launcher handed the folder over in quadratic time, and the warden waited for it whatever happened. A wipe also synced once for each name at the top, and heeded no stop.

## Fix

A walk ends at 32 levels and 1,048,576 entries. The launcher refuses a folder that is beyond either, and the warden reports it as damaged. The warden also surveys the folder of a
running executor every 5 s, and kills it then. A launcher is killed on a stop or a condemnation. A removal takes linear time, syncs once, and gives up on a stop.

## Cost

A `stat` of each of an executor's files every 5 s. An honest store of over a million files would be taken for damaged.

## Test

`TestNestedFoldersDoNotHangTheWarden`. It repeats its order to rebuild until that is accepted, since the cell may have condemned the executor by itself and set the nest aside.
`TestAnOvergrownFolderIsDamage`, `TestASlowLauncherDelaysNeitherASentenceNorAStop`, `TestAnOvergrownFolderStopsTheLaunch`, `TestAWalkStaysWithinItsFolderAndItsBounds` and `TestAWipeOfManyFilesGivesUpWhenToldAndCanBeFinished`.

## Attacked

The original reproduction still failed, though nothing hung. The cell condemned the executor first and set the nest aside, so the operator's order was refused, or the nest was still there after the stop.
To answer that order with success would have been false, since the new key had been in use. But a folder that cannot be measured may leave no room beside it. So the warden now deletes an overgrown store in place,
by the custody rule, and sets it aside only after 10 s without leave (`TestAnOvergrownStoreIsSetAsideOnlyIfItMayNotBeDeleted`). The rebuild shows as waiting meanwhile. The unchanged reproduction then passed.

By reading: a survey takes only depth and count for damage, so neither compaction nor a failing disk is; a nest under the name `life` is removed in linear time; and no executor can make a folder that its user cannot list.
The warden's reading of a condemned store's checkpoints is bounded at 8 GiB, but heeded no stop. The warden now leaves the reading on a stop, and closes the folder under it.
A check of the stop between records would not have helped on a hung disk. An unfinished reading finds no certificate, which would have let the store be set aside or deleted, so it counts as ahead (`TestAStopEndsTheReadingOfACondemnedStoreAndLeavesItInPlace`).

A third reader read the deletion in place. It comes after the same check that the store is not ahead, and needs the same leave for the same incarnation, as that of a store which was set aside. A kept store gets no leave, and is set aside after the 10 s.
