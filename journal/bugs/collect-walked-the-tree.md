# Each collection took a round for every directory

## How it showed

`TestCollectorNeverTakesMovedForGone` ran out of time on a crowded machine.

## Cause

Whenever it had a blob to remove, `collect` walked the whole tree, one listing after another. In that test those are over 256 in a chain, and a deep one is sent twice.
The walk spared a blob whose locator some other inode had, in case a restore had reused the numbers.

## Fix

The walk sends a deep listing as heavy at once, and so only once.

## Cost

None. A collection that has anything to remove still takes a round for each directory.

## Test

`blob.TestCollect` demands the walk.

## Attacked

The first fix did without the walk, since no mount reads a blob through another inode. But `ledgerline point` can give a file such a locator, and `collect` then removed a blob that a file pointed at.
So the walk is back. With it, the first six collections of that test took 8 to 20 s of their 90, on four cores that another cell shared, at a load of about 120.

A third reader read the walk and the second survey. They only take blobs off the list, and an error in either ends the run before anything is removed. By reading, the walk is of no one moment, so it misses a file
with another's locator that is moved behind it, and a user who keeps making directories ahead of it can prolong it.
