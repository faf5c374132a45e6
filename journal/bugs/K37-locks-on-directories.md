# K37: locks on directories hold on one machine only

This bug is open, because Linux does not tell a mount of such a lock.

## How it showed

Two mounts each got an exclusive `flock` on one directory.

## Cause

`flock` and `fcntl` call a file's own `flock` or `lock` operation if it has one, and otherwise settle the lock in the kernel. FUSE's table for directories,
`fuse_dir_operations`, has neither, whatever the mount asks for when it starts.

## What was tried

With go-fuse's trace on, Linux 7.3 sent no request during an `flock` or an `F_SETLK` on an open directory. So the mount can neither take a lease nor refuse.
It could find the lock in `/proc/locks`, but only after the call has told its caller that it holds it.

## Fix

None is possible through FUSE. Lock a file in the directory, or use `ledgerline lease hold`, which takes a directory.

## Cost

None.

## Test

`TestALockOnADirectoryHoldsAcrossMounts` in `internal/tools/mount`, with the build tag `known`, fails.
