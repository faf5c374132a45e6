# RZ3: her own rename stopped the truncation of a file that she may not read

## Who found it

Independent testing of the fix of [RW6](RW1-what-frees-a-descriptor.md), which brought it.

## How it showed

A user renamed another's file of mode 622. `ftruncate` through her earlier descriptor then gave `ESTALE`.

## Cause

Only the inode's version shows that hidden contents were rewritten, and a rename raises that too.

## Fix

The mount guards its rename or unlink of such a file with the version. The cell stamps the file and its directory alike, so if they then share a version, no save has followed. The file's writers take that version as their basis.

## Cost

While such a file is open, one more read for each rename and unlink, and three for its own.

## What remains

Another client's rename still gives `ESTALE`, and so does her own if the directory changes again at once. The cell shows her the same for a rewrite that keeps the size and the mtime, so the refusal stays.
By reading: such a rewrite goes unnoticed if it and a further rename both fall between her rename and the mount's next read.

## Test

`TestItsOwnMountsRenameIsNoRewriteOfAHiddenFile` and `TestItsOwnMountsUnlinkIsNoRewriteOfAHiddenFile` in `internal/tools/mount`, each seen to fail without the fix.
