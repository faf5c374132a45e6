# CLI3: a merge between mounts gave a wrong mtime

## Who found it

Independent testing of the clients and connectors on 1270936f.

## How it showed

A time that a third client set after two mounts' writes was replaced with the present. And a time that one mount had set stood over another's later write, which hid that from `rsync` and `make`.

## Cause

A save recorded when its own draft was dated, even if the mtime was one that it had taken over. A time that was set never gave way. And a merge counted as a write, which with three writers would undo a time that was set before it.

## Fix

[One rule](../merging-mtimes.md): the last write or setting decides, and each save records when that was.

## Cost

None. A list of writes has the same two numbers, and 0.7.0 reads it.

## Test

The four tests `Test…MergeTheirMtimesInEveryOrder` in `internal/front/mount`.
