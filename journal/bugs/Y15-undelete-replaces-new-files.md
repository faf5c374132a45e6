# Y15: `undelete` renamed old files over new ones that were being written

## How it showed

It was found by independent testing of the trash on 5b613b91. A program on a mount made a missing name anew while `undelete DIR` ran. Its `write`, `fsync` and `close` succeeded, and its data went to a file with no name.

## Cause

Any empty file counted as having nothing to lose, but a mount's file is empty in the cell until it is saved. `undelete --to`, `put` and `get` shared the rule.

## Fix

In the archive, only an empty file with the mode of a killed run's is replaced unasked. `get` demands that the kernel shows the file to be closed. In place, `undelete` replaces only the inode that it listed. See [how a copy gets its name](../naming-a-copy.md).

## Cost

`put` without a slash now names an empty file that differs, and leaves it. To replace closed ones again, the rules would need a guard that refuses a file with a write handle.

## Test

In `client/archive`, and failing without the fix: `TestUndeleteLeavesAFileThatWasMadeMeanwhile`, `TestAnEmptyFileThatIsBeingWrittenKeepsItsName` and `TestTheEmptyFileOfAKilledRunIsReplaced`.
