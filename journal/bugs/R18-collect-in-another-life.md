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

A clone of whole disks at the same path, or a cell whose disks were all rolled back, goes unnoticed if it has passed all the blobs' numbers before anything looks.
A moved folder still serves its metadata, on the original's ports if they are free.

## Test

In `blob`: `TestACopyOfAFolderLeavesTheOriginalsStoreAlone`, `TestWhatCountsAsAMove`, `TestWhatACellHasForgottenIsSparedWhoeverLooksAndWhen`, `TestACellThatBeganAgainIsNotGivenItsOldStore` and
`TestASecondCellThatBeganAgainCollectsNothing`.

## Attacked

A second reader had `collect` destroy confirmed contents in three more ways. [A recovery from old copies](K30-numbers-drawn-again.md) and [R18b](R18b-a-refusal-that-was-forgotten.md) are fixed.

R18c is open. A deployment's disks were all rolled back, and it passed the lost numbers before any `collect` or `store set` (`TestACellThatWasRolledBackCollectsNothingThatItForgot`).
Its wardens do not reach the store, so nothing looks at its start. By reading, the same holds for a clone at the same path that shares a store with an original which goes on after the clone's start.
A cure needs a blob's name to say in which history it was made, which changes the locators. That was not tried.

On real processes nothing was refused in ordinary use: the README's mount, vault and `rsync`, a cell added with `up`, a start through a symlink, an import with its contents copied before or after
the first start, and a drain under `deploy` with a collection at each step. A moved folder was refused until `store set`. The reproductions of R18 and M10 pass.

R18c was mended later, [by another mechanism](R18c-collect-in-another-history.md), which replaced the check of the numbers.
