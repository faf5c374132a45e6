# A14: with several cells, a failed `put` removed the file that it was to replace

## How it showed

It was found by independent testing of the archive's commands on 5b613b91. A user's `put` over her top-level file in the second cell failed with `CROSS_VOLUME`, and both files were gone.

## Cause

The partial file lay in the first cell. `put` removed the old file, and then could not bring its name there.

## Fix

`Bulk.MoveBeside` gives the partial name the real name's cell first. `Bulk.RemoveAndRename` sends both writes in one frame, so that no kill comes between them, and sends none if the cells differ.

## Cost

Each such partial name leaves one forward in the first cell. If the cell refuses the rename alone and `put` is killed before it repeats that, the name is free and the old file is in the trash.

## Test

In `client/archive`, and failing without the fix: `TestAUserReplacesHerTopLevelFileInAnyCell`.

## Attacked

A second tester read the change, and ran the reproduction with and without its trigger. A tree was put into the root of two cells, and replaced there.
