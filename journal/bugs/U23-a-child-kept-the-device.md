# U23: a killed mount hung its users, and an ordinary user could not mount again

## Who found it

Independent testing of the mount on 5b613b91. The second was found by reading.

## How it showed

A kill while the mount followed a moved directory left every call waiting, and the next mount too.

## Cause

The library's server opened `/dev/fuse` without close-on-exec, so the shell kept the connection alive. And the mount detached only by `umount2`, which an ordinary user may not call.

## Fix

Every mount has the project's own server, and gets the device with close-on-exec, by itself or from `fusermount3` (`attach.go`). One function unmounts, and turns to `fusermount3` if it is refused.

## Cost

None known. The speed of the mounts that changed servers was not measured.

## Test

`TestNoChildOfAMountHasItsDevice`, `TestTheHelperMountsWithAllOptions` and `TestAnOrdinaryUserDetachesHerMountByTheHelper`.

## Attacked

Its script passes, and mounts that were killed under load could be mounted again. The code for `fusermount3` was only read, since no ordinary user could open `/dev/fuse`.
