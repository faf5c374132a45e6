# Having Linux ask before `..`

[Every mount has since been given the option](linux-checks-on-every-mount.md), and the guard and the tests of the proof are gone.

## The problem

On a mount that was not shared, `open("..", O_PATH)` gave the old parent of a moved directory (M25d). [The guard](following-moves.md) refuses the request that follows `..`, and there is none.
Under `default_permissions` Linux asks for a directory's attributes before each step from it, but it then judges rights by the local user's.

## Options

Only the first was built, and nothing was timed. The others were weighed on paper, from what we know of Linux.

| Option | Result |
|---|---|
| `default_permissions` where the certificate has the local user's uid and groups, or both are root | Chosen. Such a mount has no guard, so a cell that is down stops only its own paths (M25c). |
| The same where only the uid is equal | It breaks `chgrp` to a group of the certificate's, and `access` for a group of the user's. |
| Show the certificate's uid as the local user's, as sshfs can | `stat` and `chown` then mean other owners than in every other client. It does nothing for groups or for an administrator. |
| Give Linux's inode a made-up owner and mode, and `stat` the true ones, by having a notification overtake that reply | `statx` with `AT_STATX_DONT_SYNC` shows the made-up ones, and `chown` is still refused. |
| An ACL that names the local user | Linux ignores it for the owner, for a mode without group bits, and for `chown`. |
| For root with an ordinary certificate, read the mask of `access` from `/proc/TID/syscall` | The mount would have to resolve the caller's path again, to learn which request is for the last step. It cannot see a caller outside its PID namespace. |
| A lease on each directory that Linux knows, so that a move waits until Linux has been shown it | A paused mount's lease ends, and Linux goes on without it. |

A process of the mount's user can have other groups than the mount had at its start. Linux judges it by its own, and the cell by the certificate's.

## What cannot be had

The option is fixed when the mount starts, so there are two cases.

Without it, Linux sends no request for `..`. A program can call `open("..", O_PATH)`, and read the result's name in `/proc`, while the mount is stopped.
The mount may have been stopped before another client's move, and that move must succeed. So Linux has the same state with the move and without, and gives the same answer.

With it, Linux judges by the owner and mode in its inode. `statx` with `AT_STATX_DONT_SYNC` shows those without a request, so they must be the file's own. Every difference between the two users then breaks "acts as the certificate's user":

| The local user | A call that goes wrong | The request that Linux never sends |
|---|---|---|
| is not root, and has another uid | Reading the certificate's user's file of mode 0600 is refused. An administrator's uid is 0. | `OPEN` |
| is not root, and has a further group | Reading a stranger's file with that group and mode 0604 is refused. | `OPEN` |
| is not root, and lacks a group | `chgrp` of her own file to it is refused. | `SETATTR` |
| is root, and the certificate's is not | `access(W_OK)` succeeds on a stranger's file of mode 0604. Its requests are those of `access(R_OK)`, which must succeed. | `ACCESS` |

`TestLinuxWouldOverruleAForeignCertificateWithoutAsking` runs each row with the option forced on. On Linux 7.3 each call had the opposite result from the cell's, and caused no `OPEN`, `SETATTR` or `ACCESS`.
The last row is about requests. A mount that looks at its callers through `/proc` could tell the two apart, but only for those that it can see.

## Three wrong answers of the shared mount

We had called the shared mount right. Before more mounts got its mechanism we read it again. It answered with the attributes even when it had not shown Linux the move, and `../f` was then the old parent's file. A test showed each case.

| Case | Now |
|---|---|
| Another call had the old parent locked, so that Linux could not move the directory. | The walk is repeated for up to 5 s, and then the call gets `ESTALE`. |
| The mount was covered or detached. | `ESTALE` |
| The directory was moved and then removed. | `ESTALE`, if the list of moves names it or was missed, and another client removed it. The list is read only when a directory is found gone. |

To refuse in every removed directory, as NFS does, would need no list. But `fstat` and `cd ..` work there in the last release.
The walk no longer enters its last directory, since a mode of 000 would keep an ordinary user's shell out for good.

## A false `ESTALE` after a recovery

[A check of the promises](promise-checks.md) saw one. After a leap the guard took every remembered directory as named by the list of moves. One that was removed, or out of the user's reach just then, counted as lost:
calls above it were refused, and its descriptors gave `EIO` for good. `TestARecoveryRefusesNoCallAboveDirectoriesThatHaveNotMoved` showed that.

A recovery keeps the list. But if it loses rounds, other moves can take the same sequences.

| Considered | Result |
|---|---|
| Ignore the leap | It misses the moves that took the lost ones' sequences. |
| Read the whole list again | Each directory that was ever moved, and is now removed, would still refuse calls. It also misses the moves that were undone. |
| Go on if the last 15 entries are the same | A program that repeats its lost moves makes the same entries. |
| Also find among those a directory whose version is below the leap | Chosen. A move stamps its directory, so that entry is older than the leap, and so are all before it. The later ones count as moves. |

If all 15 are removed, changed or denied to the user, the mount still takes the list for missed. That can refuse a call, and gives no wrong answer.
