# U5: a merge dropped mapped writes far from the change

## Who found it

Independent testing of the mount on 5b613b91.

## How it showed

A lock or a second `fsync` gave `ESTALE` for a dirty page, though the other mount had written 900 KB away.

## Cause

A merge outdated every page, and kept nothing to compare one with.

## Fix

The mount remembers each page as a view that may be mapped got it, and compares a page that comes back with that (`mapped.go`). [The design](../what-a-view-was-shown.md) has the options.

## Cost

About 128 MiB of pages for the whole mount, which took its memory to 742 MiB at most in our runs. Linux is made to drop older ones, so it caches no more than that of files that are open for reading and writing.

## Test

`TestAMergeDropsNoMappedWriteToAnotherPage` in `internal/tools/mount`. It fails on 5b613b91.

## Attacked

The change was read, and the case that first showed the bug passes, with and without its trigger.
Seeded random writes, appends, truncations, holes, mappings and locks were compared with a local file, on one mount and on two. Further cases found RE1.
