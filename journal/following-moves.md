# Following the moves of directories

## The problem

On a mount that is not shared, Linux follows `..` in its own tree without asking ([M25](bugs/M25-a-stale-parent.md)). The only exact guard checks, at each request about a directory,
that nothing which Linux knows beneath it has moved. With a read for each of those, an absolute path cost 8 ms at 300 directories and 0.3 s at 10,000.

## Options

Only the last was built. The others were weighed on paper.

| The cell keeps | Why not |
|---|---|
| One count of moves, for the cell or for each volume | Any move anywhere makes the mount check everything. At four moves a second, one that knows 10,000 directories never catches up. |
| A count in each ancestor of the old parent | A rename rewrites up to 256 nodes, the root among them. And the root's count changes with every move, so the mount must still read each subdirectory of the root that it knows. |
| Nothing new: a move stamps the old parent | Only that one directory is stamped, so the mount must still read them all. |
| 256 counts, by a hash of the directory's number | Each move elsewhere costs a mount 40 reads at 10,000 directories. |
| A feed on the root | Only its owner may watch it, and every write in the cell would pay for an event. |
| A list of the last 16,384 directories that changed their parents | Chosen. It is a new table, but a rename costs two small puts and a deletion at any depth, and a move elsewhere costs a mount no read of its own. |

The list is read by an operation of its own, `Moves`. A flag on `Stat` would have touched the most frequent read in every variant, and a `Stat` that fails has no sections.
The mount sends it beside the read of a lookup or of attributes, so it adds little time. Renames of files, and renames within a directory, are not listed.

Any caller may read the list. It shows inode numbers, which can be guessed anyway, and no name. A backup leaves it out: every import leaps, the reply has the leap, and a mount that sees another checks everything once.

## The mount

A directory is a suspect from when the list names it until a `Stat` shows the parent that Linux has. So is one that Linux has just learnt, since the reply that named it may be older than a move which the mount has passed over.
That costs one read for each new directory. Under rules 5 all are suspects at every request.

Two faults of the plain exact check were found by reading. The mount's own rename looked like a stranger's while it was under way, and refused other callers. So a check that finds a move is repeated with those renames held back.
And a move that misleads nobody at this height would have stayed a suspect for good, so Linux is shown that too.

## Times

`stat` of the mount's root, which has that many subdirectories that the mount knows. These are the means of three alternate runs, of 5 calls under rules 5 and 200 or 300 otherwise, on the pretend cell and five cores of a busy machine.

| Directories | Each is read (rules 5) | With the list | With the list, and 1,000 moves a second elsewhere | A shared mount, which has no guard |
|---|---|---|---|---|
| 10 | 0.68, 0.54, 0.50 ms | 0.29, 0.24, 0.21 ms | 0.32, 0.26, 0.24 ms | 0.26, 0.20, 0.21 ms |
| 300 | 8.1, 7.7, 7.5 ms | 0.26, 0.23, 0.21 ms | 0.25, 0.23, 0.30 ms | 0.22, 0.16, 0.17 ms |
| 10,000 | 312, 290, 278 ms | 0.65, 0.52, 0.57 ms | 0.67, 0.42, 0.67 ms | 0.55, 0.40, 0.70 ms |

The first `stat` of each subdirectory took 0.35 to 0.53 ms. Nothing was timed on a real cell, nor was the cost of a rename.

## What is left

A request about the root may have come up from any cell, so it needs an answer from each in which Linux knows a directory. One cell that is down thus stops every absolute path on such a mount (M25c).
To go on without that answer could give the wrong directory. Having Linux forget that cell's unused directories would help until one is in use. That was not built.

A call that never used `..` can get `ESTALE` once after another client's move, since the guard cannot tell it from one that did.

## A call that stands still after `..`

A call reached the old parent if the whole walk that mends Linux's tree fitted between its `..` and the check of its request. That is a wrong answer, although no path walk is atomic:
the move had ended before the call began, so at no time during the call was that the parent. `TestACallThatStandsStillWhileAMoveIsFollowedMissesTheOldParent` holds one call on its way to the mount,
and another in the kernel, behind a directory's lock. Both read the old file.

| Considered | Result |
|---|---|
| Give the old parent a new node ID, and refuse the former | It would break every working directory and descriptor on the old parent and its ancestors, and the root's ID cannot change. |
| Go on refusing for some time | A thread can stand still for longer. The second refusal of a lookup had such a limit, of 5 s, which is gone. |
| Refuse every thread once | Exact, but every process that ever starts would be refused in a directory that once lost a child. It is done only for threads that `/proc` hides. |
| Look for `..` in the caller's system call | It needs the right to trace, and a symlink can hold the `..`. |
| Refuse once those that can be between `..` and a check | Chosen (`stragglers.go`). It replaces the record of the climbs that vanished during a check. |

Such a thread runs, waits uninterruptibly, or has queued its request. So after the walk the mount reads each thread's state, and then sends itself a request to learn how far Linux's numbers have come.
Only directories to which `..` led wrongly refuse anybody. A move that is followed costs a read in `/proc` for each thread of the machine, which was not timed.

`open("..", O_PATH)` sends no request at all, and its descriptor can be used at any later time (M25d). Opened before the move it must give the old parent, and after it the new one, and the mount sees the same requests.
That holds only without `default_permissions`, which is now on [wherever it can be](asking-before-dotdot.md).
Callers outside the mount's PID namespace all have the number 0. Any number of them may stand still, so a retry cannot be told from the next of them, and only their queued requests are caught.

## A directory with no new place

Reading the guard afresh showed two wrong answers that need no race. It passed over a directory that the cell no longer has, or denies to the user. If that had been moved first, `../f` was the old parent's file.

| Considered | Result |
|---|---|
| Refuse calls above it while Linux remembers it | One idle shell would stop the whole mount. |
| Treat every removed or denied suspect so, once | A plain `rmdir` by another client would fail the next `mkdir` beside it. So the list must have named it, or have been missed, and rules 5 keep the bug. |
| Answer a lookup of the mount's own with the directory's node ID and another type | Chosen (`lost.go`). Linux marks the inode as bad, and refuses each step from it with `EIO`. |

The test of one that is out of reach first failed in 2 of 13 runs under load: its last read ran on a thread that had been busy, and got that thread's one `ESTALE`. The kernel's retry does not hide the refusal
if the path begins in that directory with a name that Linux does not hold. The test now keeps to one thread.

## A directory that Linux forgets

The guard stopped checking a directory once Linux had forgotten it. But a call that began there may still be on its way, if another thread has closed the descriptor (`TestACallThatStandsStillWhileItsStartIsForgottenMissesTheOldParent`).
So the tree keeps it until the list of moves has been read once more, and checks it as before if that names it. M25c therefore lasts even if Linux forgets a cell's directories while that cell is down.
