# M25: `..` led to the old parent of a directory that had been moved

## How it showed

From within `old/work`, which another mount had moved to `new/work`, `../f` opened `old/f`.

## Cause

The kernel follows `..` in its own tree, and no notification moves a directory there. Only a lookup that finds it under its new name does.

## Fix

On a shared mount the kernel asks for a directory's attributes before each step from it, `..` included. If they show another parent than the kernel last found it under,
the mount has a shell walk the new path before it answers (`parent.go`). It must be another process, since one that waits for its own mount cannot be killed.

## Cost

The first such request after a move takes a read for each level, and starts `/bin/sh`. A directory that never comes to rest costs that for each call, and its `..` may be one move behind.
If the caller holds a lock of the kernel's that the walk needs, it waits for 5 s and goes on without.

## What remains

M25a: on a mount that is not shared, the kernel checks no rights, and a trace shows no request before it takes `..`. What follows is a lookup in the old parent like any other.
The kernel's checks cannot be turned on there, since they would judge the local user and not the certificate's. Polling every directory that the kernel holds would only shorten the time.
`TestAParentFollowsAMoveOnAMountThatIsNotShared`, with the build tag `known`, shows it. The walk is also left out once the mount has been detached or covered.

## Test

`TestAParentFollowsAnotherMountsMove` in `internal/tools/mount`.

## Attacked

A second reader moved a directory beneath names such as `$(touch x)`, `-P`, `-`, `~` and one with a newline, swapped a parent with its child, and moved one 6,000 bytes deep. The kernel followed each, and no name was run.
By reading, a user who swaps a symlink into the path during the walk can make root's shell enter another directory, where it does nothing.
With `--cache`, after the mount's own move of a directory, each request for its attributes runs the shell in vain (about 1 ms) until the cached name expires.
