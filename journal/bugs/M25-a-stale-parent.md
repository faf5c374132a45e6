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

## What that left

M25a: on a mount that is not shared, the kernel checks no rights, and a trace shows no request before it takes `..`. What follows is a lookup in the old parent like any other.
The kernel's checks cannot be turned on there, since they would judge the local user and not the certificate's. Polling every directory that the kernel holds would only shorten the time.
`TestAParentFollowsAMoveOnAMountThatIsNotShared` showed it. The walk is also left out once the mount has been detached or covered.

## Test

`TestAParentFollowsAnotherMountsMove` in `internal/tools/mount`.

## Attacked

A second reader moved a directory beneath names such as `$(touch x)`, `-P`, `-`, `~` and one with a newline, swapped a parent with its child, and moved one 6,000 bytes deep. The kernel followed each, and no name was run.
By reading, a user who swaps a symlink into the path during the walk can make root's shell enter another directory, where it does nothing.
With `--cache`, after the mount's own move of a directory, each request for its attributes runs the shell in vain (about 1 ms) until the cached name expires.

## M25a: refuse the request that follows

We had taken "no request before `..`" to mean that nothing could be done. But the kernel walks a path again after `ESTALE`, so the request *after* it will do (`parentguard.go`).

| Considered | Result |
|---|---|
| `default_permissions` | The kernel then judges the local user, and `access` answers for her too. That is wrong whenever the certificate names another. |
| Check every subdirectory that the kernel knows, at each request about a directory | A listing of n subdirectories would cost n² reads. |
| Check only where the caller's paths can begin: its working directory and its descriptors | Chosen. `statx` of `/proc/TID/cwd/..` reads the kernel's tree without a request, and one voted `Stat` of `../..` gives the true answer for any height. |
| Refuse every thread once, for a second after a move | It would fail innocent calls in the root, as the next paragraph explains. Only calls that arrive during the walk are refused. |

The kernel takes a refusal to confirm a name as a reason to look it up afresh in the same directory, and the two requests look alike. So a lookup is refused twice.
If the old parent is where the path begins, as the root may be, the second refusal can meet the kernel's only retry, and the caller gets `ESTALE`. So does a call that locks the old parent,
such as `mkdir ../x`, since the kernel can move nothing out of it meanwhile. Neither changes anything.

Each request about a directory costs a `statx` for each of the caller's descriptors, and a read for each beginning beneath that directory. That was not measured.

M25b remains: a path may begin at another process's `/proc/PID/fd/N`, and `/proc` may hide the caller (`TestAParentFollowsAMoveThroughAnotherProcess`, with the tag `known`).
By reading, a call also goes to the old parent if another call mends the kernel's tree between its `..` and the guard's look, or if the certificate's user may not reach the new place.
