# Y3: a tree came back short if its name had been used again

## How it showed

Independent testing of the trash on 5b613b91 found it. After `rm -r d; mkdir d; rmdir d`, `undelete d` exited 0 with none of the files.

## Cause

The walk went into only one of the directories that had had a path.

## Fix

It goes into all. Each either gives its entries to the one that comes back, or has them named as failures. See [the design](../undelete.md).

## Cost

A run exits 1 for as long as the trash has files beneath the path that cannot come back there.

## Test

In `client/archive`, and failing without the fix: `TestATreeWhoseNameWasUsedAgainComesBackOrIsNamed`, `TestAnyHistoryIsUndoneByRunsThatAreKilledAndResumed`.

## Attacked

On rules 7 its script passes, with and without its trigger. A directory that was removed, made again with another mode and removed came back whole, also with `--to`.
