# M16 and S10: a held file read as its writer pleased

## How it showed

A user had a file open when a hold or a retention was placed, and wrote afterwards. Everybody who then opened it on that machine read his text.

## Cause

Every reader on a machine gets its draft, and the mount kept a draft that could never be saved.

## Fix

`held.go` drops the draft once the mount knows of a lock, and its writers get `EPERM`. Every open brings the attributes. They do not show a hold on a directory
of a vault, so a reader's open of a file that has writers here also asks the cell, with a write that can have no effect. A save that is refused as `RETAINED` drops the draft too.

A writer can also change the kernel's pages, through a mapping or in the moment before a `write` is refused. A descriptor that is opened on a locked
file with writers therefore reads past them (`FOPEN_DIRECT_IO`).

A mapping cannot read past them, and Linux has one set of pages for an inode. So while a locked file has writers, its names lead to a second node ID, which the
kernel takes for another inode with the same number. A reader who comes by the first gets `ESTALE`, upon which the kernel looks the name up again, and so does a writer who comes by the second.

## What remains

A descriptor that was open before the lock can read a draft until the mount learns of the lock, as it can any unsaved write.

So can one that was opened through `/proc/PID/fd`, if it maps the file.

## Cost

One more voted write for a reader's open of a file that is open for writing on its machine, unless the writer made it outside a vault. Unsaved changes
are lost even if the hold is lifted before the close. Before Linux 6.6, a descriptor that reads past the pages cannot be mapped shared.
The change of ID drops the kernel's entry for the name, so `/proc` shows earlier descriptors as deleted, and a bind mount on that file is detached.
Once the hold is lifted, a mapping that was made meanwhile sees later writes only after a lock.

## Test

`held_test.go` in `internal/tools/mount`. Each of its tests fails without the fix.

## Attacked

A second reader ran the original reproduction, which passes, and found no other way to the same harm by reading.

A reader of the last change ran the original reproduction, which passes, and the new tests twelve times under the race detector on busy cores.
