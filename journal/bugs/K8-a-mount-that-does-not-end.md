# K8, M24 and M29: ending a mount, and clearing a dead one

## How it showed

- K8: while another mount namespace had a copy of the mount, SIGTERM did not end it.
- M24: after `umount -l` and a new mount on the same directory, SIGTERM to the old process ended the new mount.
- M29: with `--cache 1h`, mounting again did not clear a mount that had been killed.

## Cause

go-fuse's `Unmount` unmounts by path, and then waits with no limit for the kernel to end the connection. The test for a dead mount was a
`stat`, which the kernel answers from its cache.

## Fix

The unmount runs beside a timer of three seconds, and touches the path only while that leads to this mount's device number. When the time is up
the mount ends, with an error if it was busy or a file is open. A dead mount is found with `statfs`, which is never cached.

## Cost

A copy of the mount in another namespace gives `ENOTCONN` three seconds after the signal. A mount that another one covers ends without being
unmounted, and leaves its remains beneath that one.

## Test

`TestAMountEndsThoughAnotherNamespaceHasACopy`, `TestADetachedMountLeavesItsSuccessorAlone` and `TestMountingClearsAKilledMountThatHadACache`
in `internal/tools/mount`. Each fails without the fix.

## Attacked

The reproduction of M24 ends with a `close` on the old mount, which now gives `ENOTCONN`, since that mount ends three seconds after the signal. A copy that
ignores this one error checks what the original did: it fails without the fix, and passes with it.
The test of K8 copied every mount of the machine, and so held other tests' for three seconds. It now copies its own alone.
