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
And a caller can still reach the old parent if the whole walk that mends Linux's tree fits between its `..` and the arrival of its request. That is by reading, and no test shows it.
