# The trash, and each user's room

## The problem

An `rm -r` could not be undone. Getting one folder back took a second cluster: 29 s for `import` and `up` at a million files, and 93 s for `store set`.
`collect` listed the store three times and asked about every blob, however little had died. And one user could fill the disks for all (K23a).

Every rule is written five times, so the aim was the least that the executors must know. No figures decided these choices: they were made by counting the reads and rules that each needs.

## The rules

| Question | Chosen | Rejected, and why |
|---|---|---|
| The key | The deadline, rounded up to a 168th of the period; then the directory, the name and the version. | *The deadline's hour.* With a period of seconds the front record of an hour is not the oldest, so the purge would stall, and a year's period would take 8,760 seeks for each directory. *No name in the key.* One file of a large directory would take a scan, and a client could not merge deadlines in bounded memory. The price is a key of 281 bytes, where the longest had 272. *The write's number.* The purge would have to draw one for each orphan. |
| An hour's first overwrite | A part of the node holds the last long deadline. | *A lookup in the trash* costs a read for each save. *The ctime* can be moved by a `chmod`, after which an attacker's first overwrite would be kept for only an hour. |
| Counts and settings | One table of wrapping sums, with one operation to set one. | Fields in the globals and the accounts, and an operation for each: more encodings, and sums that saturate depend on the order of a round's writes. |
| What a user is charged | 256 bytes a name, plus large xattrs and targets. | *The true bytes of records* would change with every stamp. The limit follows the free room, so an error by a constant factor changes only the share. *Counting old files at the switch:* a signed sum of the growth since does as well. |
| How the free room gets in | Gateways set a gauge by an ordinary write. | *A field in each round* touches the log and the monitors. *A refusal by the gateway alone* cannot be `NO_SPACE`, which would be false for a retry. |
| A user's view | In the gateway, written once. | In the rules, five times. |

Removing needs no right to read. So showing a remover the whole record would let her read any file in a directory that she may write, and the gateway hides the locator and xattrs of those.

Four bugs were looked at for a small rule, and have none. N1b needs a scan of all orphans in one write, or a sum that orphans of rules 5 would falsify for good. K30e needs a list of gaps in the watch record.
V1a and V1b need a save and a rename in one write, which would be five events where a feed's cursors allow four. Taking more parents in a round only moves the limit of P10d.

## Collecting

The guard against clones listed every blob. A run from the trash lists only the traces, which every confirmed save leaves. So it does not see a clone that has stored a blob and confirmed no save.
It also leaves out the walk for locators that release 95de1ea let a user give to another file, which no reader honours.

With nightly backups nearly all garbage is marked when its record expires. Keeping such records would let them lapse, and every run would sweep. So a run writes the names that it had to keep into the store, and the next takes them up.
`trash drop` does the same. These notes only say where to look.

A store of under 10,000 blobs is always swept, since that takes about a second and misses nothing.

## Restoring

Nothing tells one `rm -r` from an earlier `rm` in the same tree, and a large one takes hours. A guess by gaps in time could leave files out silently, so everything comes back unless `--since` is given.
Only the last directory of a name is opened, or a `build` that is made anew every day would come back as the union of them all.

## Each user's limit

It is the greatest of 8 x (the free room - 256 MiB) / the executors of a machine, a 32nd of the free room, and 1 MiB. The constants are reasoned, and not tuned. Kept checkpoints count as free.

## What a second reading found

| Fault | Mend | Rejected, and why |
|---|---|---|
| `undelete` gave a private directory's files to a stranger in three ways: her symlink at the path itself; a directory of that name which she made and removed, and which came back as the parent; and one that she made during the run. | The lookup goes by inode, a parent is the record's own directory, and one that the run did not make is judged again. | More checks by path, which race. |
| The owner of a removed link could read a later owner's large xattrs. | Only a live inode or the record of its end gives the right. The price: a user asks an administrator for such a file's other links, or for one that was removed while open. | Judging by the record of the end needs an index by inode. |
| A sweep deleted an orphan's last blob, between its session's end and the purge. | The record of its last name keeps its blobs. For one that outlives that record, see below. | |

## Why a run reads the unexpired records (T4)

The table is ordered by deadline, so no read asks which records name a blob. A run could skip them only if an expired record proved that no unexpired one names the same blob. No kind does.

| The expired record | An unexpired one names its blob if |
|---|---|
| a removed link | another link was removed later, or the file was overwritten |
| an overwrite | it changed the size or digest and kept the locator. By doing that first, a stolen key could put a file's true contents under a short record too, and have them collected in two hours. |
| a file's end | either of those came earlier, and the period was shortened since, which nothing records |

An index of the records in the store's notes would let a damaged note cost a blob. An index by inode in the cell is a new rule, and one more record for each removal. So T4 stays.

With 1,000 dead blobs, five alternating runs took 0.37, 0.27, 0.44, 0.66 and 0.62 s at 100,000 files, and 0.30, 0.28, 0.31, 0.61 and 0.49 s at a million, on six cores with the machine's load at 60 to 85.
One run of 100,000 dead blobs took 23 s there. Before the next section's mend, on eight cores, 10,000 took 1.5 s and 100,000 took 8.0 s. The mend's further reading should cost about 1 s of the difference; the two were not timed in turn.

## An orphan that outlives its record

`Stat` says `NOT_FOUND` from the end of an orphan's last session, and the purge puts the record of its end some rounds later. A collection in between took the blob that this record was about to name, if the record of the
last name had expired, had been dropped by an earlier run, or had lapsed. With the purge held back, all 7 such histories lost the blob, saved while nameless or not, and so did 10 in which the session ended between two steps of a run.
No open file was ever harmed, and `undelete` has no path to such a record.

| Option | Verdict |
|---|---|
| Keep the record of the last name until that of the end has expired too, and heed it although it has expired. | Chosen. It costs one more reading of the expired records. It cannot stop a lapse, so a file that stays open for two periods causes a sweep. |
| In a cell that has had a lapse, let a blob with no record wait a period from when its file was first found gone. | Chosen. The contents then get their period however slow the purge is. Whoever collects too seldom gets the room a period later, from a second run. |
| Let every blob with no record wait, and have no first rule. | Simpler, but it would also delay the garbage of rules 5, and of `EmptyTrash`. An operator who drops a record has given up its contents. |
| A rule: an operator's `Stat` finds such an orphan. | Exact, and free for users. It needs a change in each variant, and would replace all of `blob/orphan.go`. It is the one to take with the next rules. |
| Pause for some seconds in the run. | It only narrows the window: the tables can hold 90 minutes of the purge's work. |
| End a session of the collector's own, and wait for its purge. | The purge takes sessions in turn and leaves a large one unfinished, so that proves nothing. |

## On real processes

One run of 180 s, before those mends, with a period of 20 s: two mounts wrote, renamed, linked and removed, beside two collectors (413 runs, 13,178 blobs removed), 554 restores, 14 exports, 24 kills and 3 pauses.
All 269,662 readings of live files and unexpired records succeeded, the 1,640 restored files with known contents were equal, and `verify` found none bad. It did not meet the orphan's window.
One of 100 s after the mends lost nothing either: 10,560 blobs removed, 15 faults and 240,637 readings.

`undelete` also gave equal trees into a vault and after an import. Release 95de1ea's `collect`, with and without `--accept-loss`, refused the store, and its `store set` a copy.
Its `store set --incomplete` accepts an empty folder, which has no marker. That deletes nothing.

## Measured speeds

These are single runs on eight cores of a busy machine, with `up --standbys 1 --executor-memory 512MiB`, a folder store, and 100,000 files of 200 bytes.

| Step | Time |
|---|---|
| `rm -r` | 4.2 s |
| `collect`, as a sweep that keeps them all | 9.4 s |
| `undelete`, killed after 4 s and run again; the tree is then equal under `diff -r` | 4 + 29 s |
| `collect` of 1,000, beside 100,000 unexpired records | 1.4 s |

The time of `collect` does not grow with the archive, unless it sweeps. Two such cells shared six cores of a very busy AMD EPYC machine, and were timed in turn.
For each run, 1,000 files were added by `put` and removed by `rm -r`, and their period of 20 s had passed.

| `collect` of | 100,000 files | 1,000,000 files |
|---|---|---|
| nothing | 0.11 s | 0.09 s |
| 1,000 dead blobs: the median of five runs, and their range | 0.44 s (0.27 to 0.66) | 0.31 s (0.28 to 0.61) |
| 100,000 dead blobs | 23 s | |
| nothing, as a sweep | 10 s | 63 s |

A log of 1,000 lines of 1,000 bytes, each synced on a mount, took 476 MiB in the trash. That grows with the square of its length.
