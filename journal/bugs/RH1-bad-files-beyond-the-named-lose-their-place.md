# RH1: bad files beyond the named ones lost their place

## How it showed

It was found by independent testing of the fixes to `verify`. With 80 bad files under long paths in `/a` and one in `/b`, `--history` counted 32 and 0. Removing the last and verifying `/b` did not end the alarm. Release 0.5.0 was right in both.

## Cause

A file whose path found no room was kept by inode alone, so it belonged to the root.

## Fix

Such files are grouped by directory, with as much of its path as fits. A run that clears others gives the room to the paths that it has found.

## Cost

When the set is nearly full and has many top folders, the groups still fall back to the root.

## Test

Failing without the fix: `TestBadFilesWhosePathsFoundNoRoomCountWhereTheyAre` and `TestARepairNamesTheFilesThatItLeaves`, in `client/archive`.
