# RE2: a read at the end of a log failed

## Who found it

Independent testing of the fixes to the mount, on 4aa21e20. Its script passes on 5b613b91.

## How it showed

`wc -l` got `ESTALE` on a log that two mounts appended to, with no save on its own mount.

## Cause

The read's request for the size merged the draft, and so moved what the descriptor had read.

## Fix

A plain read merges nothing if its descriptor may have read unsaved appends.

## Cost

Such a reader sees the other's lines only after a save, `stat`, seek, open or lock on its machine. One of those during the reading still gives `ESTALE`, as U16's fix intends: 34 of 224 runs of `cat`, `wc`, `tail` and `grep` beside four busy appenders on two mounts.

## Test

`TestAReadAtTheEndMovesNoLineThatItsDescriptorHasRead` in `internal/tools/mount`. It fails without the fix.
