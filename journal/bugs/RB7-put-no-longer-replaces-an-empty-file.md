# RB7: `put` no longer replaced an empty file

## How it showed

It was found by independent testing of the fixes to the archive's commands. A tree's `put` named an empty file and failed, though 0.5.0 promised to replace it.

## Cause

The fix of Y15 took the promise back, since the cell cannot tell whether a file is open. That is true: no request shows handles, and a mount that has lost its session has writers without any.

## Fix

The empty file itself gets the contents and attributes, guarded by its version. The contents are first stored for a partial file, and then duplicated in the store. A mount's writer then meets a second writer. With two real mounts, its `fsync` and `close` gave `ESTALE`, or with `O_APPEND` its bytes went after the deposit. So nothing that was confirmed is lost.

## Cost

Such a writer's save fails, and its unsaved bytes are dropped. A bucket holds the contents twice until a sweep. An empty file still stays if it has other names, if a handle on it could give somebody access that the original denies, or if the original is no regular file. `undelete --to` still refuses one.

## Test

In `client/archive`, and failing without the fix: `TestPutGivesAnEmptyFileItsContents`, and `TestATreeReplacesOtherContentsOnlyIfItsNameEndsWithASlash`, which is again that of 0.5.0.
