# Y5: `undelete --since --replace` spoilt hard-linked files

## How it showed

Independent testing of the trash on 5b613b91 found it. Each run put two versions into each inode, or failed with `VERSION_MISMATCH`.

## Cause

Records were chosen by name.

## Fix

A first walk finds the earliest record of each inode, and all its names take that. Workers take turns on one inode, and look again if they are foiled. See [the design](../undelete.md).

## Cost

The tree is listed twice. An administrator's run reads its cell's whole trash once, if a file has changed since the time by something that left no record in the tree.

## Test

In `client/archive`, and failing without the fix: `TestAnInodeGetsOneFormerStateByWhicheverNamesItWasOverwritten`, `TestTwoRunsThatMeetBothSucceed`, `TestAnyHistoryIsUndoneByRunsThatAreKilledAndResumed`.

## Attacked

On rules 7 its script passes, with and without its trigger. Random shell commands spoilt trees with links, and killed runs undid that beside `collect` while servers were killed and paused, also on a trash of 5b613b91. All contents, modes and owners came back.
