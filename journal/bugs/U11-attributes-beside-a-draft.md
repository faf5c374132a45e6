# U11: a close undid another mount's mtime, and failed after its chown

## Who found it

Independent testing of the mount on 5b613b91.

## How it showed

An mtime that another mount set was replaced by that of an earlier, unsaved write. After another mount's `chown`, the close of one who had called `fchmod` gave `EPERM`, and her writes were dropped.

## Cause

A save always sent the draft's mtime, and sent the mode again as a user who no longer owned the file.

## Fix

The mount asks the cell in the background just after each write (`afterchange.go`). A time that is found changed after that answer was set after the write, and stands. A save that is not permitted leaves out the mode, and then the times.

Going by the cell's ctime was rejected on paper: any later `chmod` would let an earlier mtime stand over new contents, which `rsync` would then miss. Asking before each write would have writes wait while the cell is down.

## Cost

One read after a write, at most every 5 ms for a file, which the cache usually answers. One or two more requests for a save by one who is not the owner.

## What remains

A time that is set before that answer counts as earlier than the write. On a mount that is not shared, the cell dates the save itself if the writer is not the owner.

## Test

`TestTheLaterOfAWriteAndAnotherMountsMtimeStands`, `TestAChangeOfOwnerDropsNoWriteOfOneWhoHadSetTheMode` in `internal/tools/mount`. Each fails without the fix.

## Attacked

A `chown` dropped the writer's own times: [RJ1](RJ1-times-beside-a-change-of-owner.md). A time that another mount sets after a save of its own was replaced by the merge: [RJ2](RJ2-a-merge-and-a-later-mtime.md).
