# RE1: a hole in a mapped page lost later writes

## Who found it

Independent testing of the fixes to the mount, on 4aa21e20. Its script passes on 5b613b91.

## How it showed

After `fallocate` zeroed part of a cached page, a mapping that wrote the former bytes again was ignored, though `fsync` succeeded. A write elsewhere in the page gave `ESTALE`.

## Cause

Linux zeroes such a page in place, so the mount's copy of it was wrong.

## Fix

The zeroed pages are dropped before the reply.

## Cost

One notification for each such call on a file that may be mapped.

## Test

`TestAMappingCanWriteToAPageThatHasGotAHole` in `internal/tools/mount`. It fails without the fix.
