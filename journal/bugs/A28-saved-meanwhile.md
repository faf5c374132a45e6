# A28: a copy overwrote what was saved at its target meanwhile

## How it showed

It was found by independent testing of the archive's commands on 5b613b91. `put` and `get` of a tree, with no slash, destroyed a file that was saved under a name while that was being copied.

## Cause

They decided before the copy, and renamed with no guard after it.

## Fix

A name is taken only if it is free or still has what was examined. Under rules 7 the rename itself checks that, by `IfTarget` and `IfTargetVersion`. See [how a copy gets its name](../naming-a-copy.md).

## Cost

One or two more reads for each file that is replaced.

## Test

In `client/archive`, and failing without the fix: `TestACopyLeavesWhatWasSavedAtItsTargetMeanwhile` and `TestASaveJustBeforeTheRenameStays`. `TestPutReplacesUnderRulesWithoutGuards` covers older rules.

## Attacked

A second tester read the change, and ran the reproduction with and without its trigger. A save during the comparison, in place of the copying, found RB6.
