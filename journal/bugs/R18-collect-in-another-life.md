# R18. `collect` in a copy of a cluster's folder destroyed the original's contents

M10 is the same bug. This is also the second defence against [R6 and M1](R6-a-cell-was-founded-again.md).

## How it showed

A stopped cluster's folder was copied, and the original went on. The copy used the original's store, and its `collect` removed every blob that was written since, retained ones too.
A cell that began again on empty disks did the same to its own.

## Cause

`collect` took `NOT_FOUND` from any cell of the right authority for proof that a blob was dead.

## Fix

The assignment is now in every cell's root, and says more. `collect` removes nothing unless all of this holds for each cell that has blobs:

- The store bears the cell's random identity and no other. `store set` and `up` refuse a store with another's, too.
- The cell runs where it did when the store was set. For `up` that is the folder's path, inode and time of birth. The last two do not count if the store lies inside it, since a
  copy at the same path then has its own. For a deployment, some machine that still has a monitor must have the same folder, or none remain.
- The cell has drawn every blob's numbers. A failure is recorded, since the cell soon draws them.

`up` in a moved folder warns and closes the store to every client. `store set` there takes no marker from the original's store.

## Cost

`collect` needs an administrator's certificate. It needs one `store set` after a move, and after a deployment has gained a cell or come from an older release.
That cannot be done while the root is locked. The store has a new folder, `cells`, which older programs ignore.

A clone of whole disks at the same path, or a cell whose disks were all rolled back, goes unnoticed if it has passed all the blobs' numbers before its first `collect`, as a recovery makes it do at once.
A moved folder still serves its metadata, on the original's ports if they are free.

## Test

In `blob`: `TestACopyOfAFolderLeavesTheOriginalsStoreAlone`, `TestWhatCountsAsAMove`, `TestNothingIsCollectedBesideANumberThatWasNotDrawn`, `TestACellThatBeganAgainIsNotGivenItsOldStore` and
`TestASecondCellThatBeganAgainCollectsNothing`.
