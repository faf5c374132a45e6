# U2: another mount's lines cut an append in two

## Who found it

Independent testing of the mount on 5b613b91.

## How it showed

With several appenders on each of two mounts, about one line in a hundred was split, with no error.

## Cause

Linux sends a write that crosses a page's end as two requests. Another process's close saved the draft between them. An unlock, a release and `syncfs` could too.

## Fix

Every write counts as under way until it is known to have ended, and every save waits for that (`writing.go`). The same thread's next call shows it, and so does any call for which the kernel
locks the inode. Otherwise the mount takes that lock itself. [The design](../what-a-view-was-shown.md) has the options.

## Cost

A save by another thread than the last writer costs a look through `/proc`, a thread and one more request from the kernel.

## What remains

If the writer is hidden and the mount cannot reach its own directory, nothing can wait. The rest of an append that was cut at a page's end is then pinned to its place, and conflicts with another's. No test covers that.

## Test

`TestNoSaveComesBetweenThePartsOfAnAppend` in `internal/tools/mount`. It fails on 5b613b91.

## Attacked

The change was read, and the case that first showed the bug passes, with and without its trigger.
Seeded random writes, appends, truncations, holes, mappings and locks were compared with a local file, on one mount and on two. Further cases found RE4.
