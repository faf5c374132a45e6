# Y15: `undelete` renamed old files over new ones that were being written

## How it showed

It was found by independent testing of the trash on 5b613b91. A program on a mount made a missing name anew while `undelete DIR` ran. Its `write`, `fsync` and `close` succeeded, and its data went to a file with no name.

## Cause

Any empty file counted as having nothing to lose, but a mount's file is empty in the cell until it is saved. `undelete --to`, `put` and `get` shared the rule.

## Fix

In the archive, only an empty file with the mode of a killed run's is replaced unasked. `get` demands that the kernel shows the file to be closed. In place, `undelete` replaces only the inode that it listed. Under rules 7, `IfClosed` also keeps it, and a `put` that was not asked to replace, from taking the name of a file that has a writer. See [how a copy gets its name](../naming-a-copy.md).

## Cost

`undelete --to` names an empty file and leaves it. `put` [gives it the contents in place](RB7-put-no-longer-replaces-an-empty-file.md).

## Test

In `client/archive`, and failing without the fix: `TestUndeleteLeavesAFileThatWasMadeMeanwhile`, `TestUndeleteTakesNoNameFromAWriter`, `TestPutTakesNoNameFromAWriterUnasked`, `TestAnEmptyFileThatIsBeingWrittenKeepsItsName` and `TestTheEmptyFileOfAKilledRunIsReplaced`.

## Attacked

A second tester read the change, and ran the reproduction with and without its trigger. Writers were tried beside `put` and `get`, on linked files and on a second mount, which found RB1 and RB5. The lost promise is RB7.
