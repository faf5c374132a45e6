# How a walk goes back

A walk that lists each directory once misses what moves behind it ([J34](bugs/J34-walks-miss-what-moves.md)). The options were weighed by argument, and none was timed.

| Option | Verdict |
|---|---|
| Fail if any directory has changed. | Every `verify` of an archive in use would fail. |
| Read the tree's feed, as `quota recount` does. | Only an owner may, the root of several cells has none, and a feed overflows in a long run. |
| Ask `Moves`. | It has no files, and no renames within a directory. |
| List changed directories again, and visit what is stamped. | A stamp does not tell a move from a save, so `find` and `du` would repeat files. |
| The same, with a record of what was met. | Chosen. The record is only appended to and scanned, so it can lie in a file. |

A pass in which no directory has changed proves that nothing was missed. Where a writer never pauses there is no such pass. Until rules 8 the walk then went back eight times, and passed over inodes that were made after its first pass.
It failed if the last time still found an older one. That was no proof: a file that moves out of the way of all nine listings leaves only changed versions, as a temporary file does ([RM3](bugs/RM3-a-file-dodges-every-listing.md)).
Failing on those would fail every walk of a busy tree. `hold -r` and `retain -r`, whose files' owners have a reason to dodge, do fail on them.

## The census

Release 0.6.0 has this, in `client/walk/census.go`. The arrivals have replaced it.

A directory's size is read in one step, so it counts a file that dodges the pages. From the seventh return on, the walk reads it just before each listing, and does not end while entries are unaccounted for.

| What accounts for an entry | Verdict |
|---|---|
| Only the listing that follows. | By argument, a removal between the two reads looks like a dodge, so `rm -r` beside a walk would fail it. |
| All that the walk has ever met there. | One removal, at any time, would hide a dodger for good. |
| That listing and the one before it, summed over the directories. | Chosen. A shortfall then shows an entry that neither has seen. The sum keeps many directories with temporary files from making every return short. |

## The arrivals

[Rules 8](rules-8.md) record each inode that a rename or a link gives a place. The plan was that a walk is complete if, during one return, no older inode that it has not met arrived in its tree.
Working out the proof showed two holes in that. An older file can move into a new directory in one return, and that directory can dodge in the next, when nothing older arrives. And the directory of an arrival is often one that the walk has never seen, so "in its tree" is not known.

| What ends a walk of a busy tree | Verdict |
|---|---|
| One return with no unmet older arrival | The first hole. |
| The same, counting new directories too | A writer who fills a directory and then renames it would fail walks. |
| No older inode that arrived at any time since the start is both unmet and still where it arrived in the tree | Chosen. `client/walk/strays.go` has the proof, in three lines. |

A follower copies the ring every 200 ms to a temporary file, at 16 bytes for each arrival. Sifting them as they come would save that disk, but would cost requests even where the tree turns out to be quiet. Then the file is never read.
Otherwise the walk judges 131,072 at a time. It drops what is new or met, climbs from each directory to see whether that is in the tree, and lists those that are. A `Stat` of the inode was the first idea, but shows only one of a file's links.
Those reads are no snapshot either, so the ring is read again after them, and whatever has moved meanwhile stays in doubt.

Older files that keep coming in from a staging area would never leave a clean moment. But once no stray is a directory, nothing but those strays can be missing, so the walk chases only them. Older directories that keep coming in can still fail it.

The old test for a quiet tree had a hole too: new directories were left out of the trail, so a file could hop between two of them while no known directory changed.

### Without the ring

Under rules 7, after a leap, or if the ring has outrun the follower, only a pause proves anything, and the walk fails after eight returns without one. To keep the census for rules 7 would have kept its wrong answers and its code.
The cost is that a tree which never rests cannot be walked until the switch. Beside four shell loops of `touch` and `mv`, 23 of 23 runs of `du` on a cell of 0.6.0 found their pause.
With 32 returns, one seed of the oracle took 34 s to chase a growing tree and fail all the same. To begin again after a gap would need a new horizon, and a rerun of the command gives that.

### What is left

No read gives a cell's latest number, so the walk cannot tell exactly which inodes are newer than itself. For missing nothing, a late bound does no harm. But a temporary file that is met under both its names fails a walk unless it is known to be new.
The follower learns a bound from the first arrival that it sees, which leaves the files from before that. A write at the start would give the exact number, but a walk must work where writes are refused. `Moves` could tell it.

### Drafts

On a real cell, beside loops of `rsync`, `sed -i` and a shell's save by rename, that remainder failed 9 of 61 runs of `find`. A short walk is over before it has a bound, and the temporary file is often older than the walk anyway.

| For a file that is met under two names | Verdict |
|---|---|
| Drop the second meeting | The second name is the real one, and may have replaced a file. A path that was there throughout would be missing. |
| Put off young files until the first return | Exact, but it would change the order of every walk of a tree that was just deposited. |
| Excuse every young file | A real mover in a fresh tree would count twice in silence. |
| Excuse one whose atime says that it was made during the walk, or that has a temporary name and is empty or under a minute old | Chosen (`client/walk/drafts.go`). No failure in 393 runs beside the same writers on a smaller tree, and none in 93 of `find`, `du` and `ls -R` on the same one. |

This is a guess, but it decides only between a failure and a second meeting. Nothing can be missed by it. A writer whose temporary names look ordinary can still fail a walk with a file that it made just before.

### The other walkers

| Walker | Verdict |
|---|---|
| `hold -r`, `retain -r` | They succeed only after a pass in which no directory changed. |
| `quota recount` | It accepts a count only while the feed is empty. |
| `rm -r` | What it misses makes an `Rmdir` fail. |
| The check before a lock on a directory alone | It could miss a free file. It now uses `walk.Whole`. |
| The sweep of `collect`, and the check of a new store | A sweep removed the blob of a file that had another inode's locator and moved behind it. They now use `walk.Whole`. Under rules 7 they at first went on if the cell never rested, which could still [cost a blob](bugs/walks-beside-ordinary-writers.md). A sweep now keeps all then. |

### Figures

`find` on a quiet tree of 100,000 files in 1,000 directories, on a local cell, with four cores for everything and other work on the machine. Seven runs each, by turns:

| | Median | Range |
|---|---|---|
| Before | 0.316 s | 0.295 to 0.369 s |
| After | 0.313 s | 0.293 to 0.341 s |

A quiet walk costs one more read at its start, and five a second for each cell.
