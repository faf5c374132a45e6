# How a copy gets its name

## The problem

Independent testing of 5b613b91 found eighteen bugs in `put`, `get` and `undelete`. Most had one cause: a command looked at a name, copied for a long time, and then acted on what it had seen.
Each side now has one routine that takes a name from something else: `putter.name` in `client/archive/putname.go`, and `draft.name` in `getname.go`.

## In the archive

Before rules 7, a `Rename` can guard its source and not its target. These options were reasoned through, and only the chosen ones built.

| Option | Verdict |
|---|---|
| Rename the old file aside, or exchange the two, and remove it afterwards | The trash would have it under the partial name, where `undelete` does not look. |
| Set the old inode's contents under a guard | It is one write, but it reaches the file's other names, and whoever has it open. |
| A guarded `Unlink` and a `Rename` with `NoReplace`, in one frame | Chosen where nobody asked for replacing, and for top-level names among several cells. It is exact. The name is free for a moment if the cell delays one of the two. |
| Look again, and then `Rename` | Chosen where replacing was asked for, since the name is never free. A save within that one round trip goes to the trash. |

Rules 7 make the last two one, and exact: a `Rename` with `IfTarget` and `IfTargetVersion`. Those two remain for a cell that answers it `INVALID`, and the pair also for top-level names.
`IfClosed` is added except in two cases. A killed run's empty file has that run's handle until its session ends, which must not hold up the next run.
And a `put` that is asked to replace is promised to do so always, as `mv` does.

**Empty files.** Release 0.5.0 always replaced one. But a file that a mount is writing is empty until it is saved, and before rules 7 no request tells whether a file is open. Guessing by its times or version was
rejected: it misses a writer that calls `fchmod`, or opens an old empty file. So `put` without a slash, and `undelete`, take the name only of what a killed run has left. That is known by its mode, 01600, which the save
itself replaces. An extended attribute would cost two writes for each file, and a locator would put a record in the trash. Unfinished directories have 01700 likewise.
To any other empty file `put` [gives the contents in place](bugs/RB7-put-no-longer-replaces-an-empty-file.md).

## On the local disk

A free name is taken with `RENAME_NOREPLACE`, or else by `link`, or else by a look and a rename under the run's own lock. What nobody asked to replace is exchanged, checked, and put back if it has changed.
Where the file system cannot do these, another process can still come between the look and the rename, which are consecutive calls. A write lease tells whether an empty file is open.

Each file is synced by itself. Renaming in batches after a `syncfs` was rejected: FUSE passes no `syncfs` on, and each waiting file would hold a descriptor for its lock.
Partial names stay predictable, so that a later run finds leftovers without a listing. A run that meets a locked one takes the next of four, since waiting would hang behind a stopped run.

## What it costs

Two runs each, in turn, on four cores of a busy machine that also ran two cells, with ext4 and a folder store. Times are in seconds.

| | 5b613b91 | Now |
|---|---|---|
| `put` of 10,000 files of 1 to 9 KB | 2.9, 4.5 | 2.2, 4.1 |
| the same again, which now reads the store | 0.3, 0.7 | 0.9, 1.3 |
| `get` of them, which now syncs each | 1.2, 1.2 | 3.6, 2.3 |
| the same again | 0.2, 0.3 | 0.3, 0.4 |
| `put` of 512 MiB, which is now read twice | 0.5, 1.7 | 1.5, 2.0 |

## A wrong guess

A few tries at the guarded removal seemed enough. But removing one name of a file changes the version that guards its other names, so a file with 60 names starved itself. Those now take turns.
