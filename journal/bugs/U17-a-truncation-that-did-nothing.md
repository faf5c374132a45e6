# U17: a synced truncation changed nothing

## Who found it

Independent testing of the mount on 5b613b91.

## How it showed

Another mount had appended to an open, empty log. `ftruncate(fd, 0)` and `fsync` succeeded, and the bytes stayed. So it went with a hole.

## Cause

The draft began from the size that the mount last knew, by which the call cut nothing off.

## Fix

A truncation and `fallocate` first ask the cell and merge (`takeInNewest`). If they would then erase what the descriptor has not seen, they give `ESTALE` and change nothing.

## Cost

One read for each, which the cache usually answers. While the cell is down they wait, as other calls do.

## Test

`TestErasingWhatAnotherMountAppendedIsDoneOrRefused` in `internal/tools/mount`. It fails on 5b613b91.

## Attacked

The change was read, and the case that first showed the bug passes, with and without its trigger.
Seeded random writes, appends, truncations, holes, mappings and locks were compared with a local file, on one mount and on two.
