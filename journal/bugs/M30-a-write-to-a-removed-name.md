# M30: with `--cache`, a write to a removed name stored nothing

## How it showed

Another machine removed a file that somebody still had open. A write to that name on a mount with `--cache` then succeeded, and no file had the name.

## Cause

The kernel opened the inode that it remembered. The mount turned a writer back only if the cell had destroyed the inode, and a handle kept it.

## Fix

With a cache, opening a file that has no link for writing gives `ESTALE`. The kernel then walks the path again without its cache, and makes or finds the
right file. A thread that comes back to the same inode with no lookup between has come by no name, as through `/proc/self/fd`, and is let in.

## Cost

Such an open takes two more voted writes.

## Test

`TestACachedNameLeadsNoWriterToARemovedFile` in `internal/tools/mount`. It fails without the fix.

## Attacked

Broken, and mended. After a rename the kernel can remember two names of one file. A thread that had been turned back from the first passed for one that
tries again when it used the second, and that write was lost. A lookup by the thread now ends its second try. `TestASecondCachedNameLeadsNoWriterToARemovedFile` failed before.

A third reader read the later change. By reading, callers outside the mount's namespace of processes all have the number 0, so one's open may pass for another's second try.
That is M30a. `TestACallerWithoutAPIDCannotUseAnothersSecondTry` failed. It plays the kernel's two opens, and uses no real namespace.
Such a caller is now never let in on a second try. The cost is that, with `--cache`, it gets `ESTALE` if it opens a file that has no name for writing through `/proc`.
