# RJ2: a merge replaced an mtime that was set later

## Who found it

Independent testing of the fixes to the mount's contents, on 511f982f.

## How it showed

Another mount saved a write and then set the mtime. The close of an earlier write replaced that time.

## Cause

Nothing told a time that was set from that of the other's write.

## Fix

A list of writes has the mtime of its save. Another one has been set since, and stands if the mount learned of the save after its own last write.

## Cost

Up to ten bytes in a list.

## What remains

A save that replaces the file has no list, and the cell may date one that is not the owner's. A time that is set after those, or before the other's save, is still replaced.

## Test

`TestAMergeKeepsAnMtimeThatWasSetAfterEveryWrite` in `internal/tools/mount`, seen to fail without the fix.

## Attacked

A time that is set after a rewrite is still replaced, as the script in `test/known` now shows.
