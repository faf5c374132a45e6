# RB2: a resumed `put` left its top directory closed

## How it showed

It was found by independent testing of the fixes to the archive's commands. A `put` was killed, and a copied file was renamed in the source. The same command then exited 0, and left the copy at mode 1700 and with the wrong owner. Release 0.5.0 left only the owner wrong.

## Cause

A name that the original lacks made the directory count as shared, so it kept the mode of an unfinished one.

## Fix

Until it is finished, a new top directory's atime is a hash of the original's path. A run that finds its own mark finishes the directory. The mode alone would have let another tree's `put` open a private, unfinished one.

## Cost

One write for each new tree. A source under another path needs the slash.

## Test

In `client/archive`, and failing without the fix: `TestOnlyTheSameTreesPutFinishesAStoppedOnesDirectory`.
