# J45: `hold -r /` missed a file that moved between pages of the root

## Who found it

A reading of the code.

## How it showed

With two cells, a file that was always on the page not being listed stayed unheld, and the command exited 0.

## Cause

The root's version is one cell's. Listing it again in each pass does not make up for that.

## Fix

`Bulk.WholeRoot` sums the root's versions in all cells, and the root is then treated as any directory.

## Cost

None. A root that has not changed is no longer listed twice.

## Test

`ledgerline.TestARecursiveLockOfTheRootNoticesAFileThatDodgesItsPages`.

## Attacked

`hold -r /` and its lifting worked on one cell and on two. No file was moved meanwhile.
