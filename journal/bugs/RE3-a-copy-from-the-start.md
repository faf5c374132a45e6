# RE3: a copy from the start of a log failed

## Who found it

Independent testing of the fixes to the mount, on 4aa21e20. Its script passes on 5b613b91.

## How it showed

After a merge had moved appended lines, `sendfile`, `splice` and `copy_file_range` gave `ESTALE` for good, even from offset 0.

## Cause

Only a plain read's offset was looked at.

## Fix

A splice is judged by its descriptor's position, and by the pages that it asks for.

## Cost

None. One with an offset of its own is still refused if it begins in the page where the moved bytes do.

## Test

`TestACopyFromBeforeMovedLinesIsNotRefused` in `internal/tools/mount`. It fails without the fix.
