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

M25b remained: a path may begin at another process's `/proc/PID/fd/N`, and `/proc` may hide the caller.
By reading, a call also goes to the old parent if another call mends the kernel's tree between its `..` and the guard's look, or if the certificate's user may not reach the new place.

## M25b: hidden callers

A caller that `/proc` hides may have begun anywhere, so every directory that the kernel has beneath the request's is checked (`tree.go`). That needs the kernel's tree exactly, the mount's own renames included.

Two wrong guesses showed on the way. The table of `TestNoCallGoesToTheOldParentOnAMountThatIsNotShared` passed with no guard at all, since bash stats its working directory when it looks for a program.
And a lookup does not always move a directory: while the old parent is locked, the kernel gives its caller `ESTALE` and tells the mount nothing. A shared mount then took the move for shown, and `..` stayed wrong.
So a former parent now counts until the shell has entered the directory (`TestAParentFollowsAMoveThatALookupCouldNotShow`).

| Directories that the kernel knows | `stat` in the root, caller shown | Caller hidden |
|---|---|---|
| 10 | 0.8 ms | 1.2 ms |
| 100 | 0.9 ms | 4.8 ms |
| 300 | 0.8 ms | 8.6 ms |

These are means of 20 calls in one run, on the pretend cell and four busy cores.

A path that begins at another process's entry in `/proc` stayed open (`TestAParentFollowsAMoveThroughAnotherProcess`). Its requests are those of a plain call in the old parent.

| Considered | Why not |
|---|---|
| Check every directory for every caller | It is exact, but by the table a tree of 10,000 directories would cost a quarter of a second for each absolute path. |
| Also check each directory that anybody has opened | The test would pass, and `/proc/PID/cwd` and `O_PATH` would stay wrong. |
| Look through all of `/proc` | Each request would cost a `statx` for each descriptor on the machine, and it would still miss hidden processes. |
| Have the kernel forget the directories that nobody uses, and check the rest | Exact. Before Linux 6.18 the only notification for it also breaks `getcwd` in one that is used. Not built. |
| Each cell counts the moves of directories, and gives the count with a `Stat` | Exact, and free until something moves. The guard would need no `/proc`. It is a new rule in every variant, and was not built. |

## M25b: every caller

A right answer comes before speed, so we took the first of those after all. The guard checks every directory for every caller, and no longer looks at `/proc`.
Rules 6 make that cheap again ([following-moves](../following-moves.md)).
