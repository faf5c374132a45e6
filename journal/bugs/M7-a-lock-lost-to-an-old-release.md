# M7: two mounts held one exclusive `flock`

## How it showed

A process locked a file, closed it, opened it and locked it again. When the first release came late, it removed the second lock.

## Cause

The kernel derives the owner of an `flock` or an `F_OFD` lock from the address of the open file, and reuses that before it has sent the
release. The mount took the second request for the lock that it already held, and the release then unlocked by owner.

## Fix

A lock belongs to the handle through which it was last asked for, and is joined only with locks of that handle. A release ends the locks
of its own handle, chosen under the node's lock, and no others. FUSE does not tell an `F_OFD` lock from a process's, so the rule is the same for all.

## Cost

A process that locks a range again through another descriptor takes a new lease. `F_GETLK` shows touching ranges that were locked through
different descriptors as two, where Linux shows one.

## Test

`TestALateReleaseLeavesALaterLockAlone` in `internal/tools/mount`, for both kinds of lock. It fails without the fix.

## Attacked

A second reader ran the original reproduction, which passes, and found no other way to the same harm by reading.
