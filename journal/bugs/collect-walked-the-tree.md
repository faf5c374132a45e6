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

## No file gets another's locator

No walk can be of one moment, so the state that it looks for is now refused. The rules could check it exactly, but four variants would then have to know the store's names. A gateway sees the inode only in a request by number.
To refuse every request by path that has no condition would break `Session.SetContent`. So the gateway adds the condition: the version in the blob's name, which is the number of a write. That also keeps such a writer from pointing at a blob that has been collected.

The walk stays, for what older gateways let through, and because one write can give two files one version, as an exchange does. Such a file could never be read. `point` now mends it, by copying the blob.
It used to accept any locator, and so made files that gave `EIO`. The tests are `blob.TestNoFileCanBeGivenAnothersLocator` and `TestPointMakesAFileThatCanBeReadOrRefuses`.

## The test's cost

It took 136 to 190 s. A collection that removes nothing took 0.2 s there, and one that walks took 5.6 s or more. Seven walked, and the movers meanwhile made 1,800 files for the later ones.
The race is in the questions about files, so 15 collections beside the movers now must remove nothing, and one must remove one blob. That takes about 35 s.
It once failed with `NO_MAJORITY` at a load of 137, which was not reproduced. Its client gave up after 4 s, so any stall that long failed it. It now waits as long as the rest of the test.
