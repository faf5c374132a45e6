# How `undelete` decides

## The problem

Independent testing found fifteen bugs in `undelete`. Most had one of three causes. It chose a record by name alone, and while it was already writing. It left out in silence what did not fit. And it knew its own unfinished work only by how that looked.

## The design

**A name** takes its last record, or with a time its first since then. All the directories that have had a path are its *generations*. One is the *model*: the live one, or the one that comes back.
Each other gives the model its entries or is *barred*, with a reason that everything beneath it inherits. The walk goes into barred ones too, and names what is missing.

**An inode** is decided in a first walk, which changes nothing. With a time, a file that existed then is what its earliest record says, under whichever name.
No node has a time of birth. But a cell's numbers rise, and each node pairs one with a ctime, so the walk brackets the given time between two numbers. For an inode between them the atime decides, which no read changes.

**Writing** is the same for every kind: look at the name, and make it what was decided. So one step serves a first run, a resumed one, a race and an outage.

**Access** is compared wherever contents could reach a place other than the one they left: another generation, another name of the inode, a file whose mode has changed, or `--to`.
A file is known to have gained no name between two states if each ctime is the time of the record before it.

## What was weighed

| Option | Why not |
|---|---|
| Narrow a live file that has become more open. | A reader who has it open keeps her access. |
| Narrow a live directory, or the files that go into it. | The first changes what a tree has, and the second loses modes with exit 0. |
| Mark unfinished directories with an extended attribute. | Removing it is a write of its own, which a user cannot make after a read-only mode. The atime goes with the last write. |
| Make a directory under a partial name, as files are. | A vault under a hold lets none be renamed, and each top-level one would leave a forward behind. |
| Let a user bring back another's 0777 directory. | It would be hers, and so bar all others' files. |
| Link a removed name to its inode, if that lives on. | It changes a live file, and the manual promises a new one. |

## What the tests found

The seeded test makes a tree, changes it at random, kills three runs and resumes them. After each it checks that nobody can read contents who never could. It fails on the former code for 13 of its 40 seeds. `-histories 400` tries more.

- The first draft refused every public name of a file that had been overwritten by a private one. The chain of ctimes now shows that the name was there before.
- It took files at the old path for a copy's first names under `--to`, and linked to them.
- Two runs at once each made a copy of one file, under different names. Further names now wait for the first in the walk's order.
- On real processes, the check for a missing record took an mtime after the ctime for a chosen one. But a mount's is often a few milliseconds later.

## What is left

- Renames and changes of mode leave no record. So a directory's earlier mode is unknown, and so is whether a name is older than a later link. The second is refused where it matters.
  Rules 8 tell at least [when a directory was opened](undelete-and-opened-directories.md), and [whether a record is missing](undelete-and-missing-records.md). See also [parts](undelete-and-parts.md).
- Seed 239 of `-histories 500` fails in about one run of three, as it did in 0.6.0: a second run links one name of a FIFO anew. The likely cause is two records of one inode that look alike, so that either copy passes for the other. Nothing is lost or shown.
- The mark is sent with the `Mkdir`, and so cannot be guarded by an inode. If another client takes the name in that moment, its entry gets a wrong atime, and nothing else.
