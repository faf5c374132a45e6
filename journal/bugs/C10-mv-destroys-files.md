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

## Attacked

The original reproduction passes, and the test fails with the fix taken out. Also tried: targets that end in `/.` or `//`, a relative symlink moved onto its file, directly and through a symlink to the directory, and `rm -r` of `link/`, `link/.`, `dir/.` and `dir/..`. Each was refused, and no file was lost.
