# RE7: a page that was read during a write undid it

## Who found it

Independent testing of the fixes to the mount, on 4aa21e20. Its script passes on 5b613b91.

## How it showed

With two views of a file, a reader and a mapping, 4 of 236 calls of `pwrite` were neither read back nor in the file after `fsync`.

## Cause

Linux unlocks a page once it has copied a write into it. The other view had it dropped, and it was read again before the mount took the write. When a mapping dirtied it, its older bytes passed for a change.

## Fix

A write to pages that another thread has fetched since the last write has them dropped before its reply (`overtaken.go`). Until then, neither their older nor their newer bytes count as a mapping's change.
The first guess was a written-back page that the write overtook. A write now waits for those that have reached the mount, but that alone changed nothing in the script.

## Cost

Such a write costs a notification, and 20 ms if it holds its last page itself. A drop that takes longer than that is not waited for, so on an overloaded machine a read may briefly still get the older bytes.
With or without this fix, five processes on one page through two views made 500 to 950 writes in 15 s on a busy machine, where 5b613b91 made over 15,000.

## Test

`TestAPageThatIsMappedAgainDuringAWriteDoesNotUndoThatWrite` in `internal/tools/mount`. It fails without the fix.
