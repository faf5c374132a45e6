# C10: `mv` destroyed files that a shell's `mv` keeps

## How it showed

`mv /1871/scan /1872/scan /sorted` moved the second over the first. Two moves to `/srted/`, which did not exist, left one file named `/srted`. Both exited with 0.

## Cause

The command did not remember its targets, and left a final slash to the cell, which ignores it.

## Fix

`mv` refuses a name that the same run has moved something to. A path that ends in a slash must be a directory, unless it is the new name of one. It also refuses to move a symlink over the file that it leads to. `rm FILE/` and `ln FILE ABSENT/` had the same mistake about the slash, and are refused too.

## Cost

`mv` reads each source before it moves it.

## Test

The transcript `slips` of `TestCommands` in `cmd/ledgerline`, which fails without the fix.
