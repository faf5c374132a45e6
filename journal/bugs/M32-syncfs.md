# M32: `syncfs` succeeded and saved no open file

## How it showed

After a `write` and a `syncfs`, another mount read the old contents.

## Cause

Linux sends `FUSE_SYNCFS` only to virtiofs and to `fuseblk` mounts, which need a block device. For any other FUSE mount it returns 0.
go-fuse 2.12.1 has no handler for the request either, and its `ENOSYS` would turn the request off.

## Fix

Root's mount is now a `fuseblk` on an empty loop device. It takes the kernel's requests itself (`server.go`), answers that one, and gives the others to go-fuse's `ProtocolServer`.
`syncfs` saves every open file, mapped pages included, and returns the first failure. It gives `EBUSY` for a file that the save would seal, since its writer may not have finished.

The last unmount of a `fuseblk` waits for the server, and cannot be killed. So the mount unmounts in another process. It also holds its mount namespace open: without that,
a mount that was killed as the last process of its namespace waited for itself for ever, in three runs of three.

## Cost

A loop device for each mount, and the type `fuseblk.ledgerline` in place of `fuse.ledgerline`. Anybody's `sync` on the machine now saves files that are half written, and waits for a mount that is
paused or cut off with unsaved changes. `umount` waits for a paused mount too. go-fuse calls `ProtocolServer` experimental. The speed was not measured.

## What remains

M32a: only root may mount a `fuseblk`. On any other mount, and where there are no loop devices, Linux 7.3 (protocol 7.46) sends no request at all during a `syncfs`, as a trace showed.
So the mount can neither save nor make the call fail. Asking for `FUSE_HAS_SYNCFS` (bit 43), which this kernel does not offer, changed nothing. Saving at every `write` would store the
whole file each time, and show others files half written. `TestSyncfsSavesOpenFilesWithoutALoopDevice`, with the build tag `known`, shows it.

## Test

`syncfs_test.go` in `internal/tools/mount`.

## Attacked

A second reader used real mounts. `fusermount3 -u` ends one and frees its loop device. After a SIGKILL the device stays until the dead mount is unmounted, and is free then.
A `syncfs` waits for a paused mount, and can be killed. By reading, the machine's `sync` does the same, so a paused mount holds that up until it goes on, is killed, or gets `umount -f`.
The fix stays, since that is a wait, and the old bug confirmed data that was not stored. A deposit in a vault does not settle half written after a `syncfs` (`TestSyncfsSealsNothingHalfWritten`).

Found and fixed:

- Under rules 5, anybody's `syncfs` put a half-written file under its directory's default retention. Its writer could no longer remove it. That save is now left out, with `EBUSY` (`TestSyncfsPutsNoUnfinishedFileUnderRetention`).
- The files were saved one after another, so while the cell was down a `sync` waited 30 s for each. Now 64 wait at once (`TestSyncfsWaitsForItsFilesSideBySide`).

The wait for a paused mount is M32b, and `TestSyncfsDoesNotWaitForAPausedMount` is expected to fail. It calls `syncfs` on that mount alone. A third reader read the two changes above, ran their tests under the race detector, and found nothing more.

## Before Linux 6.18

We had tried only Linux 7.3, and wrongly took its behaviour for every kernel's. A review found that `fuseblk` mounts get the request only since 6.18. On older kernels root's mount paid all the costs above, and promised a save that never came.
The protocol has no flag for it, and a trial `syncfs` would mean mounting twice, so the mount goes by `uname`. A kernel with the change backported is treated as old. No older kernel was run.

M32a is thus a limit of Linux: the mount gets the same requests whether or not a program calls `syncfs`. Every mount that it applies to now says so as it starts.
