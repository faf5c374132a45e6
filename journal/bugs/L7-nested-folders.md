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

`TestNestedFoldersDoNotHangTheWarden`. Its order to rebuild may now be refused, because the cell has condemned the executor by itself; the new key is demanded as before.
`TestAnOvergrownFolderIsDamage`, `TestASlowLauncherDelaysNeitherASentenceNorAStop`, `TestAnOvergrownFolderStopsTheLaunch`, `TestAWalkStaysWithinItsFolderAndItsBounds` and `TestAWipeOfManyFilesGivesUpWhenToldAndCanBeFinished`.
The original reproduction stops at that refusal, and so gives no verdict on the hang. The test above is its port.
