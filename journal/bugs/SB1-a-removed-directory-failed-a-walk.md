# SB1: a removed directory failed a walk as one that had moved

## Who found it

Independent testing of the clients on de463a2e.

## How it showed

Jobs made scratch directories, filled them and removed them. `find`, `du` and `verify` beside them often failed with "this directory has moved and gained entries", although nothing was renamed.

## Cause

Before it visits an arrival, a walk looks for its directory at the old name. It took every miss for a move.

## Fix

It then asks for the directory by number, and drops the arrival if that is gone. The entry may have moved on, so the next return lists again each directory that has ever changed. In the last return the walk still fails.

## Cost

One read for each such arrival, and those listings.

## Test

`archive.TestADirectoryThatIsRemovedOnTheWayBackFailsNoWalk`, which fails without the fix.
