# RJ4: a truncation forgot a write of the same bytes

## Who found it

Independent testing of the fixes to the mount's contents, on 511f982f.

## How it showed

One mount wrote bytes with the value that they had, and cut off the file's end, in that save or the next. Another mount's older write then replaced them with no error.

## Cause

A save that shortened the file stored no list of writes, and so dropped the earlier saves' too.

## Fix

A draft keeps its ranges unless it is emptied, and its save takes over the list.

## Cost

Such a save reads and stores the list. A file keeps its list until it is emptied or replaced.

## Test

`TestATruncationForgetsNoWriteOfTheSameBytes` in `internal/tools/mount`, seen to fail without the fix.
