# TI5: an added cell confirmed saves into a former store

## How it showed

Independent testing of the operator's tools on a8b21141 found it. A mount outlived `store set`. After a cell was added, its saves there succeeded, and their blobs lay only in the former store.

## Cause

A cell with no assignment let any store pass.

## Fix

Such a cell goes by the first cell's assignment, with its edition and its closing.

## Cost

Until `store set` is repeated, a save in an added cell needs the first cell.

## Test

`TestAnAddedCellTakesNoSaveIntoAFormerStore` in `blob`.

## Attacked

The change and the callers of `ownAssignment` were only read. Nothing was found.
