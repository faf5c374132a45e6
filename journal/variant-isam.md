# The third variant of the second specification: tables

Its row fixes the shape: the store is tables, checks and effects are tables of data that are planned ahead and applied by one
worker, timers are an index of deadlines, and hashing is maphash. Unless it says otherwise, a figure is from a quiet virtual machine with 8 cores
of an AMD EPYC (family 26) and 32 GB, and from one run. Those marked *noisy* are from a shared machine at a load of 40 to 150, and only their counts can be trusted.

## The gate

With 100 million files of `ingest` and 4 GB:

| | Measured | Limit |
|---|---|---|
| Disk and a standby's memory, bytes a file | 91.7 and 2.3 | 100 and 4 |
| Cold reads for a `stat`, and for a small `getxattr` | 1.01 and 1.00 | 1.1 |
| Cold reads for a missing name, a page of 100 and a `create` | 0.02, 1.99 and 0.02 | 0.1, 3 and 0.5 |
| A `stat` 25 deep, against one 4 deep | 1.34 | 2 |
| Chosen names, against random ones | 1.01 at most | 2 |
| The worst request, which is a purge | 0.74 ms | 2 |
| The dearest light request, for each weight | 20 µs | 50 |
| From a cold standby to a first round | 0.5 ms, and 0.6 at 200 million files | 300 |

Every workload held 120,000 operations a second for its 20 s. Eight were drawn, with seeds 1 to 8. Where there are two figures, the second is from after the last change, which mended the plans' expectations of moves.

| At 100 million files | Serial stage busy, of 0.5 | Its fetches for 1,000 writes, of 1 | Disk | Memory | p99 of reads, ms |
|---|---|---|---|---|---|
| `ingest` | 0.41, 0.47 | 0, 0 | 92 | 2.3 | 15, 39 |
| `leases` | **0.502**, 0.45 | 0, 0 | 92 | 2.3 | 48, 192 |
| `browse` | 0.16 | 0.02 | 91 | 2.3 | 328 |
| seed 1 | 0.31, 0.31 | **2.05**, 0.28 | 81 | 2.0 | 158, 26 |
| seed 2 | 0.31 | 0.05 | 79 | 2.0 | 11 |
| seed 3 | 0.10 | 0.37 | 84 | 2.1 | 414 |
| seed 4 | 0.28 | 0.09 | 124 | 3.8 | 103 |
| seed 5 | 0.22 | 0 | 93 | 2.2 | 7 |
| seed 6 | 0.23 | 0.02 | 97 | 2.4 | 81 |
| seed 7 | 0.21 | 0.003 | 90 | 2.2 | 6 |
| seed 8 | 0.10 | 0 | 79 | 2.4 | 778 |
| `ingest`, 200 million files | 0.42 | 0 | 92 | 2.2 | 165 |

## SQLite was measured, and is not used

The trial was the best case that I could think of: `modernc.org/sqlite` through `database/sql`, in WAL mode, with one row of 3,900 bytes for each chunk of entries, found by rowid.

| For each chunk, of 120,000, all in the page cache (noisy) | Processor | Read calls | Bytes written |
|---|---|---|---|
| append | 23 µs | 1.0 | 8,240 |
| read | 31 µs | 1.0 | |
| replace, 21,000 to a transaction | 36 µs | 3.5 | 7,810 |

Replacing a chunk for each write is 3.5 reads where a `create` may have 0.5, and 650 MB/s at 84,000 writes a second. Reads would take
nearly four cores at the rated load, each on a thread of its own, since SQLite cannot use batches of reads. Rows of changes beside the chunks would mend the first, but then the
index, the filters, the merging and the checksums are all mine, and SQLite only allocates pages. So the store is paged tables of its own. The package keeps the row's name.

## The store

It is an indexed sequential file. A table is divided into sections of about 4 MB, each with a primary area, **one** overflow area, and pending rows in memory that are saved every 10 s.
(The last section of this file changes when they are saved, their share of memory, `Close`, and the overflows of the trash.)
Memory holds each area's fences and a Bloom filter. So a row is one read, a missing row none, and a page of a listing two at most, however the tree was written.

| Option | Why not |
|---|---|
| Update pages in place | It costs a read and 4 KiB for each write, since random writes to 5 million pages never share one. |
| Pending rows and primary areas only | With 200 MB pending on 20 GB, each byte is rewritten about 50 times. |
| Several overflow areas | A listing reads each of them. |
| A file for each area | It takes 10,000 descriptors and 200 syncs a second. One file of extents takes four syncs for a whole pass. |

A section is reorganised once its spills have cost as much as that would, or once it is littered with deletions. Pending rows may take a fifth of the memory, and 448 MiB at most.

A load in key order first went through the table's last section, and was copied as that grew, at less than half the speed. A large batch beyond a section's end now begins a new section.
A store takes 1.4 to 1.7 million files a second, and a scan from the page cache gives 7.9 million.

**Rows are packed against their neighbours.** The leading numbers of a node are written relative to those of its page's first row, so that a row can still be read without the rows before it.
A backlink leaves out its directory if the one before has the same. Together they took the disk from 116 bytes a file to 92. Much of that depends on files being made a directory at a time, as a deposit makes them.

**Pages go through the kernel's cache.** While reads were direct, writing directly too turned a run of 90 s that held 97,000 operations a second into one that held them all, though packing came in the same step.
Then the host's reader began to use the page cache, so that was undone, and the store's own cache of pages was deleted. Writes are sent on to the disk half a megabyte at a time, so that no sync has tens of megabytes
to wait for. What that does for the other processes of a machine was not measured.

The filters are on disk, and a seed of maphash cannot be stored. They and the cache of rows use a polynomial hash at a point that the kernel draws for each store. Every other hash is maphash.

`Close` writes the pending rows to their pages, so that a clean stop leaves none to load. After a crash they are loaded from their copies, and the host applies the last 10 s of checkpoints again.
`TestPowerCuts` opens what a folder that forgets unsynced writes and names would leave, at 80 moments, half of them in a run that is itself a recovery.
It fails if copies are not synced, if an extent that another copy shares is freed, if a compaction keeps the count of saved bytes, or if the newest mark lags.

## Writing less

Nine executors on one disk saturated it under `ingest` at 10 million files and 2 GiB. The store then had a journal of every batch, though the host keeps the same checkpoints. Now every 10 s
each section's new pending rows are written as a **copy**: a small packed area in the file of pages, which only `Open` reads. A row that is overwritten or reaches its pages first is never copied, and no file is ever deleted.

| The gate's minute of load, which begins with no pending rows | MB/s | The fill, GB written for 0.9 |
|---|---|---|
| With the journal, and a twelfth of the memory for pending rows | 39 | 3.3 |
| Copies every 15 s in its place | 35 | 2.2 |
| A fifth of the memory, and the live tables' sections written last | 11 | 2.0 |
| An overflow area may reach three quarters of its primary, and not one | 10 | 1.8 |

With copies every 10 s, as it is now, the minute from the load's third second or so took 15 MB/s. Killed after that, the store opened from a cold disk in 1.5 s, where the journal took 3.0 s and four times the processor time.
That leaves out the checkpoints that the host now applies again. The gate's peak memory rose by 300 MB. At 100 million files a minute of `ingest` met every figure of the gate, with 91.7 bytes a file and a serial stage 0.36 busy.
The other workloads were not run again.

I guessed that the journal was most of it. It was 13 MB/s. Reorganising was more, since a 4 MB section was rewritten for each megabyte that it gained, and retry records, which are soon overwritten, took 5.5 MB/s.
Letting queries read the copies would save more and need less memory, but a listing would then read each of them.

## The machine

- **There is one copy of the live tables.** A machine borrows the standby's, so `Start` takes under 1 ms. It keeps what each round overwrote, for views, and `Stop` reads back the rows that were not stored.
  This relies on a checkpoint holding what the machine computed. The host promises that for as long as the machine runs.
- **A plan cannot go stale.** It holds a layout of the store and every generation of recent rows since, so nothing is validated.
- **Directories are remembered by place and number, and a plan keeps the ways that it found.** A change to a directory writes its round into one of 65,536 slots, and a way holds while none of its slots is later than it.
- **Timers need no arming.** A cursor moves along the index of deadlines that the standby keeps.

## Waiting for memory

Nearly all of the serial stage, and most of planning, was one cache miss after another, at about 250 ns each. So every stage now asks for the lines of 32 calls at once, in passes (package `warm`, the variant's only
use of `unsafe`). A round's rows are published together at its end. Leases and handles are grouped in hashed buckets, where they were in ordered indexes of hundreds of thousands of pairs.

| The serial stage's busy share | `ingest` | `leases` |
|---|---|---|
| At first, 30 million files | 0.67 | 0.88, holding 112,000 a second |
| The same, with huge pages for the heap | 0.81, holding 95,000 | 0.75 |
| With the worker's batches and the buckets | 0.38 | 0.46 |
| Reading through the page cache, 10 million files and 2 GB | 0.39 | 0.41 |
| With the plans' batches, and a latch that spins before it sleeps | 0.28 | 0.31 |

At 100 million files the last step took a minute of `ingest` from 0.71, holding 105,000 a second, to 0.34, holding all. Before it the stage's wall time was half as much again as its processor time.
My guess is that the worker slept on the latch and then queued for a processor. The two changes were not measured apart.

## Listing among deletions

A listing stepped over every deletion that was not yet reorganised: 0.9 ms after 100,000, for a request that any user may send thousands of times a second. A scan now remembers a long run of them as a gap, and the worker cuts each
new row out of the gaps before anybody can see it. The same listing takes 25 µs. Forgetting a directory's gaps at each write would have been simpler, but then two writes would buy another full scan.
`TestListingAmongManyDeletions` fails if any of five conditions on gaps is left out.

## Wrong guesses

- I put recent rows in skip lists, to have them in order. That was a quarter of the serial stage. The worker now only hashes, and the first reader that scans a directory sorts it.
- I expected the rules' tables of closures to cost something. Conditions are 6% of the serial stage, and most of that is waiting for memory, as is nearly all the rest.
  Flat hash tables in place of Go's maps, and asking for rows 32 writes ahead, took off about a quarter.
- I expected huge pages to take off another quarter. On these virtual machines they gave little, and stalls of seconds, probably while new memory was first touched.
- I expected clients to use a directory's new path only after its rename was answered. The generator uses it at once, and a drawn workload with 2,000 such renames a second
  had 28 fetches in the serial stage for 1,000 writes, one at a time, and collapsed. Plans now tell each other which directories will move, which left 0.005.
  Those notes did not say whose place they were for, so once their table was full a plan followed a stale one into the wrong directory. They are now mixed with the place's hash.

## What still misses

- **The serial stage has no margin under `leases`, and little under `ingest`.** Nothing that was changed between the two runs of `leases` bears on it, so their difference is noise.
- **The gate's p99 varies from 3 to 778 ms**, and did so between two runs of seed 8. I have not found the cause. The store starts cold, and the generator shares its heap and its cores.
- **Processor time outside the serial stage.** Under `ingest` at 10 million files the variant took about 1.6 cores in the gate, of which a fifth was the kernel's reads and a seventh listings.
- **The serial stage does wait for the disk** when a directory's rename has led a path elsewhere since its plan. The table has the counts.
- **The load was measured with all the store's pages able to stay in the kernel's cache**, which starts cold, and for 20 s or a minute. With 4 GB for process and cache together it was not measured.
- **Disk** is above 100 bytes a file on trees with long names, since names and digests are not compressed. Under load the copies add about as much as the pending rows take in memory, and the file does not shrink.
- **Writes rise to about 20 MB/s under `ingest`** once the pending rows have filled their memory, which takes half a minute. A fill writes each byte about twice. A save is some 60 MB, in writes of half a megabyte with no pause between them.
- **Directories are resident up to a fourteenth of the memory.** That is counted as memory that grows with the files, and passes 4 bytes a file in all with fewer than about 70 files to a directory.
  Beyond the allowance they go through the cache of rows, and a cold `stat` reads once more for each.
- **The first listing after a burst of writes to its directory** sorts them and steps over their deletions. With tens of thousands that passes 2 ms, once. Someone who makes and removes
  more than 32 scattered names between listings can bring that scan about again.
- A path through 256 cold directories reads them one after another.
- With every live table at its limit and every name at its longest, I count about 2.2 GB of 4. That is arithmetic, and was not measured. Neither was memory over hours.

## Rules 5

They are further clauses and steps in the same rows, behind the condition `underRules5`. The store's files are as they were. The gate's figures above are those of rules 4, and were not measured again.

Views must know an orphan's holders (§20), so `live` now keeps, for each inode that several sessions have open, a ring with a row for each of those sessions. Counting the holders that have not ended
would have been simpler, but then ending a session would have had to visit all its handles. By the sizes of the structures, this costs 16 bytes for each open inode and 48 for each row, before the tables' slack, under either rules.

## Rules 6

Rules 4 are gone, and `underRules5` now means those rules alone, beside `underRules6`. The store's format is as it was: it packs a node's parts as a number of any length, and does not look inside watch records. Speed was not measured again.

- A feed without a slot has shifts of 0, so one function turns sequences into cursors under both versions. Each round of rules 6 looks at the first watch record to see whether slots are due.
  A flag in the machine would save that lookup, but would be one more thing to set right at every start.
- `Watch` finds the lowest free slot by a pass over at most 4,096 feeds in memory. It already copies their list, so an index would gain little.
- Pins reuse the cut-off way that the purge builds for deep links. Its top directory used to pass for the root, and now keeps its parent's number so that its node can be found.
- The purge closes a handle as a `Close` with `Abandon`, so that rule is written once.

## Deleted files

The store went on writing to a deleted file of pages through its descriptor, and the loss showed only at the next `Open`. It has two files at any size, so every `Apply` now calls `stat` on both.
The catalog is replaced by one rename, so the check needs no lock and cannot fire falsely. That check missed a file that was replaced: see "Replaced and shortened files".

## Waking the rewriter

A profile of a live seat put much of the variants' time in goroutines of their own. Here plans and rounds have none: they run on the caller's, and a pass's missing pages go to the host's reader in one batch.
But every `Append` woke the rewriter, which listed and sorted the sections and nearly always found nothing to do. `Append` now asks `needsPass` first.

| `BenchmarkAppend`, µs of processor for 200 rows (noisy, 4 cores, run alternately) | 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| Waking it every time | 173 | 166 | 152 | 159 |
| Only when a pass has work | 139 | 118 | 122 | 121 |

That is about 0.2 µs a row, with 27 sections and no pass due. The gate and a live cell were not measured, nor a store with thousands of sections, where the question is one more walk over them in `Append`.
Each batch still allocates 98 KB here, since it copies the layout, and the order of every section that it touches.

`TestPowerCuts` once had 34 cuts where it wants 40, on a busy machine. How many passes a run makes, and so how many changes to its files, depends on scheduling. It now makes further runs from the same start until it has enough.

## The trash and cache leases

Gauges and cache records are two more live tables. A row's absence was already its zero value, and a round already reported only the rows that differ at its end, so gauges needed nothing else.
Each write's row has a new column, `disturbs`, which is read only while the count of cache leases is not 0.

The trash is a paged table without filters. Its fences would still have taken over a byte of memory for each record, so its pages have 32 KiB, which the format already allowed for long rows. By arithmetic that leaves 0.2 bytes.
The worker keeps a key below which there is no record, and not only a deadline. So the purge looks at the table only when that key has lapsed, and never steps over what it has dropped.

## A flat atlas

On a deep tree, following paths was 15 of the variant's 35 µs an operation. The atlas kept whole ways and paths as linked objects, at several hundred bytes a directory, and began again from nothing whenever it was full.
It now keeps only each directory's place and traits, in 37 bytes and the name, in a ring without pointers. A plan builds its ways from those in memory of its own, and asks for the lines of 32 paths a level at a time.
A rename takes one entry out, where it outdated every way below it. The atlas may take a sixteenth of the memory, where it had a sixty-fourth, and takes it only as directories are used.
In the same step `List` and `Rmdir` began to look among directories first. The three changes were not measured apart.

| µs of processor an operation (noisy, 4 cores, run alternately) | Plans | Serial stage | With reads and the store's `Apply` |
|---|---|---|---|
| Before | 21.3, 21.0, 19.2 | 5.8, 5.1, 4.6 | 34.3, 32.4, 29.1 |
| After | 17.1, 13.4, 13.8 | 4.7, 4.6, 3.8 | 28.9, 23.6, 22.7 |

These are profiles of the gate: `drawn-300549` at 50,000 a second for 10 s, with 6 million files, 256 MiB and a page cache that starts cold and has no limit. They leave out the collector, and rewrites, which took 0.8 to 3.9 µs.
A first run of the new code shared its cores with a fill. It took 30.4 µs, had a p99 of half a second, and made 20 fetches in the serial stage for 1,000 writes, where the six above made under 0.2. The old code was not run beside a fill.

The aims of 18 µs in all and 2.5 in the serial stage are missed. Reading pages still takes 5 to 6 µs, nearly all in the kernel, and listings 5.

**It gains nothing on `browse`.** With 40 million files and 512 MiB that took 34.4, 31.8 and 32.0 µs before, and 36.4, 32.1 and 33.3 after. One pair of `ingest` went from 32.7 to 30.1. Reading pages was 7 to 10 µs of each, and rewrites took 4 to 7 more, and once, after the change, 28.
The machine's load was about 50, and neither version held the rate: `browse` held 30,000 to 49,000 a second before, and 32,000 to 46,000 after. The cause was not isolated.

I expected a cached deep path to get dearer, since it now costs a lookup for each level. In one noisy pair the gate's `stat` 25 deep went from 40.6 µs to 8.9, and one 4 deep from 1.6 to 1.8. Both miss the gate's ratio of 2.
The gate's other parts were not run, and the larger atlas was not measured in a process whose heap is at its limit.

## Trying to halve the processor time

The aim was half the time for an operation, and 1.3 µs in the serial stage. **Both are missed.** A seat gained about a fifth on one thread, and about a tenth in the gate. No stored format changed.

The gate's rounds and reads were recorded once, about 1.5 million operations for each load, and replayed on one thread with a heap of huge pages and a warm page cache. The old and the new code gave the same checksum of all replies and changes.
A standby replayed the checkpoints alone. All figures are noisy: old and new ran side by side on shared cores, three times, so compare the figures in the same position. Trees have 2 million files unless it says otherwise.

| µs of processor an operation | A seat, before | After | Its serial stage, before | After | A standby, before | After |
|---|---|---|---|---|---|---|
| `leases` | 8.0, 7.7, 6.3 | 6.6, 6.5, 4.8 | 2.4, 2.3, 1.9 | 2.0, 1.9, 1.5 | 1.3, 1.6, 1.6 | 1.1, 1.1, 1.2 |
| `ingest` | 10.2, 9.0, 7.5 | 8.5, 7.8, 6.2 | 2.6, 2.3, 1.8 | 2.2, 2.0, 1.6 | 1.0, 0.8, 1.2 | 0.9, 1.0, 1.1 |
| `browse`, 10 million files | 8.2, 8.9, 8.9 | 7.1, 7.2, 6.4 | 0.8, 0.9, 0.9 | 0.7, 0.7, 0.6 | 0.5, 0.5, 0.3 | 0.5, 0.5, 0.3 |
| seed 300549, 10 million files | 14.2, 16.7, 15.5 | 9.4, 14.4, 12.4 | 2.2, 2.6, 2.5 | 1.6, 2.4, 2.2 | 1.0, 1.4, 1.5 | 0.8, 1.5, 1.2 |
| seed 48227 | 10.8, 12.8, 10.1 | 7.8, 8.2, 7.7 | 2.0, 2.3, 1.8 | 1.5, 1.5, 1.5 | 1.1, 1.5, 1.0 | 1.0, 1.4, 0.9 |
| seed 71113 | 9.5, 11.8, 10.7 | 7.0, 9.2, 8.4 | 1.0, 1.4, 1.1 | 0.7, 1.1, 1.0 | 0.4, 0.6, 0.6 | 0.4, 0.6, 0.5 |

In the gate, on four cores with huge pages, seed 300549 at 65,000 a second took 26.3, 26.9 and 26.9 µs in plans, reads and the serial stage before, and 24.1, 22.9 and 24.8 after.
Without huge pages the whole process took 49.2, 43.0 and 47.9 before, and 43.3, 47.3 and 47.1 after, which is no clear gain. Nor did the gate's p99 change clearly.

Each change was compared once with the code before it. Most pairs shared one core, which makes them agree to about 2%. The last three ran on cores of their own, and are less sure.

| Change | What it gained |
|---|---|
| `warm` asks by a prefetch instruction and does not wait. Sections are found in an array of numbers, and searches have no branches. | 4 to 5% of the serial stage, and 0 to 5% of plans |
| The lookahead makes the ways itself, where it only warmed them for a second walk. It goes past what the atlas lacks, and warms the parent's row and the other table's too. Each generation has a Bloom filter. | 16 to 19% of plans |
| Pending rows have a small order in front of the large one, so that a checkpoint copies little, and a Bloom filter | 3 to 8% of plans, and 15 to 29% of a seat's `Store.Apply`. Reads lost up to 8%. |
| Timers are grouped by deadline, and more of a write's cells are warmed | 8% of the serial stage under `leases`, and 2% elsewhere. A standby gained 4% under `leases`, and lost as much under `ingest`. |
| Plans note recent rows too, and a read warms the next | 4 to 5% of reads, and up to 3% of the serial stage |
| A listing copies numbers without decoding them, and seeks without spelling keys | 7 to 12% of reads. Their plans lost 4 to 8%. |
| A rewrite repacks rows without unpacking them | 15% of rewrites with 128 MiB, and 5% in the larger trial below |
| The worker warms five writes ahead as it goes, and not 32 at a time | 2 to 7% of the serial stage |
| A live table has 128 shards and not 512, so that their headers stay in the caches | 0 to 12% of the serial stage |

### Opening

With 200 million files the store took 6 to 8 s to open after a kill, since it waited for each area's outline in turn. It now loads sixteen sections at once.
A store of 40 million files with 512 MiB has about as many sections. With its pending rows in copies and a cold page cache it opened in 2.0, 2.2 and 1.7 s before, and 0.66, 0.63 and 0.70 after, in 17,800 reads.
That trial has a fifth of the bytes, and 200 million files were not tried again.

### What was guessed wrongly, and what is left

- I expected prefetches among the worker's own work to hide nearly all its waiting. The instruction itself still takes a seventh of the serial stage. My guess is that it waits for page tables, but this machine has no counters to tell.
- The first single walk gained under a tenth of the plans. Counting showed that a third of the store's lookups were still for keys that nobody had warmed: those beyond a directory that the atlas lacked, and the other table's while a page was lacking.
- **A standby of a large store gained next to nothing**: 2.0 µs before and 1.9 after, in one long run on the store of 40 million files. Sections there get a few rows from each checkpoint, so two orders save little.
  Three fifths of its time is rewriting. That follows from the share of the store that pending rows may take, and only more memory or another overflow area would lower it.
- The slowest rounds took 3 to 12 ms. Eleven of the twelve that I looked at had page faults, from a heap that was still growing into new huge pages.
- With 200 million files and 2 GiB the live heap was 1.3 GB, where it should be under 1. Outlines and pending rows are most of it, and hold no pointers. The collector took 3% of the processor, so it was left as it is.
- A cache of pages or of whole paths was not built. By the profiles either might save 5 to 10%, and only on a tree that nearly fits in memory.

## Rules 7

They are further clauses and steps behind `underRules7`. The store's format is as it was. A watch row keeps its older stretches as the bytes of its record, so that rows can still be compared.
A directory may now have a job, but is asked for one only while the state has some job. Speed was not measured again.

## Replaced and shortened files

With its file of pages replaced by a copy, the store went on writing to the old one, and could not open again (J17). Every `Apply` now compares both files with what the store left in them (`store/tampering.go`).

| File | What is compared | Why |
|---|---|---|
| `catalog` | Its length and checksum. During a save, those of the old and the new one both pass. | It is not held open, so another file may get its inode number. An exact copy does no harm, and passes. |
| `pages` | The inode at its name with the open one, its length, and 64 bytes of the latest write | Extents are reused, so an old copy that is written over it in place may have the same inode and length. |

The file of pages is also checked before each write, since a write beyond the end would make a shortened file long again. No lock is held over a write or a sync, so `Apply` waits for neither.
It costs about ten system calls for each `Apply`, where it cost two, and three for each write of up to 512 KiB. A truncation between a write's check and that write is left to checksums and the audit, like damage within a file.

## Walks over deleted rows

Scans already left *gaps*, which let later scans leap over a run of deletions. Counting the deletions that they still passed (X1, X2; `rules/deletions_test.go`) showed who left none.

| Case, with 4,000 deleted rows | Before | After | The change |
|---|---|---|---|
| One round removes the links, and touches the file by number after each | 8,002,000 steps | 199,000 | The worker leaves gaps too. |
| 200 reads in a view that is not the latest | 800,000 steps | 7,200 | A gap that is older than its owner's survey is kept for its own epoch, where it was thrown away. |
| A new seat's first purge, after that much trash was dropped | 4,096 blocks of memory | at most two buffers of 256 in use | After 128 steps a scan *skims*: it reads each run of pages over the last. |

A scan that skims waits for its pages even in a plan, so it always reaches the end and leaves its gap. Before, each call of a plan walked as far as the first page that was lacking, and remembered nothing.
The purge's plan also took such a page for the end of the trash, which left the whole walk to the serial stage.

The first scan of a run still passes all of it, so the store must keep runs short. It counted only a section's pending deletions, and so could keep any number of sections that were wholly deleted, if most of each had been spilled.
It now counts the overflow's rows too, and treats the two tables of large xattrs as ranged. Once the rewriter has caught up, a run is at most about three sections long, plus what the unstored rounds deleted.
That walk is made again if its gap is forgotten: there are 96 for each of 1,024 owners, and a new machine has none.

An orphan's holders (X3) are a ring in memory that has no dead rows. Rules 7 end the search at 512. Rules 5 and 6 still demand all of it, and a count of the holders that have not ended would only move the work to the end of a session.

## Rules 8

Rules 5 and 6 are gone, with the giving of slots, and `underRules8` is the only condition on the version. The store's format is as it was: every layout already had an empty section for `v`.

| Question | Choice | What was not chosen, and why |
|---|---|---|
| Where do arrivals lie? | In a live table, as moves do. The worker warms the next slot after each. By the size of its cells, a full table takes about 10 MB. | A paged table would spare that memory, but a page of `Moves` would wait for the disk, and the count would be one more thing to set right at each start. |
| Which retry records does a write free? | A session lists its records by ID, where it listed them by slot. The list has free room at its front, so adding or removing at either end moves nothing, whatever lies between. | The order of slots is that of IDs only while these lie within 1,024 of each other. Two lists would double the upkeep. The purge wants the order of keys only when its budget ends within a session, and sorts then. |
| How is a reach counted? | Once for a request, by the first clause that asks, with one seek for each parent. It stops above 40 for a light request and above 512 for a heavy one. The ways that it finds are those that get anchored or pinned. | A scan of the backlinks would pay for 65,000 links in one directory. |
| How much trash does a purge's plan fetch? | As much as the greatest budget could drop, which is 4,608 records, and only while some have lapsed. | The budget depends on rounds that the plan's view lacks, so one that was worked out from the view would leave pages to the serial stage. The extra reading was not measured. |

The list of IDs costs 8 bytes for each record, where it cost 2. It also changes when a slot's record is replaced, under rules 7 too. Neither was measured.

| `BenchmarkRename`, µs for the plan and the serial stage (noisy, 4 cores, run alternately) | 1 | 2 | 3 |
|---|---|---|---|
| Rules 7 | 5.8 | 5.2 | 5.5 |
| Rules 8 | 5.7 | 7.0 | 6.2 |

Both rows are of the new code, while the table of arrivals grows to its full size. The noise is as large as the difference. The gate was not run again.

### Removed links, again

A new link by number after each removal (RN2) needed no change: 4,000 such pairs pass 388,000 deletions, under 50 for each search, since the worker's gaps survive links that are made beyond them.

I expected the same of a reach, and was wrong. It passes one run of deletions in each parent, and an owner kept only 96 gaps. With more runs than that, the gap that was used longest ago was always the one that the next write wanted.

| 5 holds and 5 releases of a file with 200 parents, and 300 removed links in each | Deletions passed |
|---|---|
| 96 gaps for each owner | 1,152,000 |
| 512 more, once a file's backlinks have more separate runs than that | 118,000 |

Giving every owner that many would have made each write into a surveyed directory look through six times as many, and let 1,024 owners take hundreds of megabytes. So only the latest 16 files that needed them have them.
With more such files in turn, each is walked again until the store has been reorganised. A run of under 128 deletions is still stepped over each time.

## Saving late, and a section at a time

A copy wrote 169 bytes an operation under `ingest` and 372 under `sweep`, and the logs' syncs waited behind that. The aims were 90 and 230 in the steady state, as an even trickle.
**They are met in the first minute and missed after it.** The steady state writes 43 to 59% less than it did.

The gate ran each load for ten minutes with an eighth of its files, sessions and rate, and its checkpoints were recorded. They were replayed in simulated time into a store with an eighth of the memory, of the section's size and of the
limits in bytes. So the figures are counts from a model at that scale, whose disk takes no time, and each is from one run. Padding weighs more there than at full size.

| Bytes an operation | First minute, before | After | Minutes 5 to 10, before | After | Worst second, before | After |
|---|---|---|---|---|---|---|
| `ingest`, 2 GiB | 132 | 63 | 339 | 189 | 1,498 | 676 |
| `ingest`, 7 GiB | 130 | 63 | 325 | 145 | 1,629 | 648 |
| `sweep`, 2 GiB | 290 | 139 | 716 | 411 | 2,501 | 1,579 |
| `sweep`, 7 GiB | 286 | 152 | 711 | 294 | 2,592 | 1,623 |

Short runs had hidden half of the cost. The lasting rows of an operation take 96 bytes under `ingest` and 153 under `sweep` before they are packed, so the aims leave room to write each little more than once.

- **A section is saved when its oldest unsaved row is 35 s old**, where all were saved together every 10 s. The oldest mark is that of the section that has waited longest. Each second the store works out the lowest even pace at which none would be late.
- **A save is a rewrite if that carries no more old bytes than the copy would write.** New sections are then written once.
- **Memory goes back from the ripest section**, and not the fullest: its memory, times its age, over its size on the disk.
- **Pending rows may take three tenths of the memory**, less the outlines, with no cap. Rewrites begin at four fifths of that, so a stalled device leaves 2 GiB about five seconds of `sweep`.
- **The trash has up to eight overflows** under rules 8. Its keys begin with an hour and then scatter, so it cost nearly as much as the entries. It is the only change of format.
- A compaction no longer forgets which rows were saved. The catalog is written every 2 s, and not after every pass. `Close` rewrites only the sections for which that is cheap, and saves the others. These three were not measured apart.

| One change taken out, or one more tried; the mean of all ten minutes | `ingest`, 2 GiB | 7 GiB | `sweep`, 2 GiB | 7 GiB |
|---|---|---|---|---|
| The old store | 286 | 276 | 608 | 592 |
| The new one | 159 | 115 | 338 | 231 |
| Saving within 10 s | 221 | 223 | | |
| Saves are always copies | 173 | 130 | | |
| The fullest section first | 177 | 117 | | |
| One overflow for the trash, as under rules 7 | 174 | 123 | 428 | 252 |

### What failed

These trials saved within 40 s or 640 MiB, at which the new store wrote 155, 110, 338 and 237.

- **Saving within 40 s** was given up. A standby applies an operation's changes in 1.2 µs, so applying 41 s again would take about 6 s.
- **More overflows for entries.** Two took their bytes from about 110 to 97 under `ingest` with 2 GiB, and four to 87. Under `sweep` they went from 206 to 173 and 155. With 7 GiB they gained a tenth at most. Each costs a listing one more read, and the gate allows three.
- **Rewriting in place of a copy up to three times the size** moved bytes from copies to spills, and gained nothing.
- The trash's overflows first gained little, and I guessed that its sections split too soon. Tripling their size changed nothing. The test for a littered section took every row of an overflow for a possible deletion, even where none had come.
- Sections of the trash that were cut together then reached their limit together, which made a second of 2,665 bytes an operation. Each now has a limit of its own.

### What is left

- With 7 GiB most rows are written as a copy, and later again to their pages. Only queries that read copies could spare that.
- **A store far larger than its buffer writes much more.** With 72 MiB in the model, which stands for `sweep`'s tree at 170 million files and 8 GiB, minutes 5 to 10 took 970 bytes an operation, and `ingest` 495. At full size copies would add up to about 130.
  The cost grows with the square root of the store over the buffer. More overflows for entries should be tried again there.
- **Opening after a kill takes longer with much memory**: 0.6 to 0.9 processor seconds in the model with 7 GiB, so 5 to 7 at full size, shared among sixteen loaders. It was 2 to 3. With 2 GiB it is under 2.
- Copies are not compressed, and that was not tried.

### The processor, measured again

Nothing was changed for it. Rounds and reads were recorded at up to 70,000 a second with 2 million files, and replayed on one thread with the store on tmpfs (noisy; two runs, the second with huge pages).

| µs an operation | Plans of writes | Serial stage | Plans of reads | Reads | `Store.Apply` |
|---|---|---|---|---|---|
| `leases` | 3.4, 2.9 | 4.7, 3.4 | 2.1, 1.7 | 1.2, 1.1 | 0.4, 0.4 |
| `ingest` | 3.7, 4.0 | 4.4, 4.3 | 2.4, 2.6 | 2.1, 2.2 | 0.5, 0.6 |
| `rearrange` | 7.7, 7.2 | 4.3, 3.9 | 5.9, 5.4 | 4.3, 4.1 | 0.8, 0.8 |

The aim of 2 µs for the serial stage is missed. Its profile is flat but for asking for memory, which is a quarter. Under `rearrange`, following the atlas and reading pages each take about a quarter of the plans, and listings nearly all of the reads.

## The audit log

Its record is one more live table. Its pages are a paged table with the trash's form, since pages of 4 KiB would pad a row of 8.2 KB by half. It counts as ranged, so that trimmed sections are soon rewritten and free the disk.
A draft notes its events, and they are written after the last refusal and before the effects. Each inode then has its old record and its new node, and nothing has to be taken back.

The figures in this section and the next are from the gate with 2 million files, a heap of huge pages and a warm page cache (noisy). Two programs ran side by side on four cores, once, for 15 to 25 s:
`rearrange` at 30,000 a second, and the others at 50,000. Rounds were 5 ms apart, to be about as full as at the rated load. The whole process includes the generator, and agrees to about 2% between equal programs. A stage's share of a profile agrees only to 10%.

| With opens recorded and nothing trimmed | The process, µs an operation: off, on | The serial stage's share: off, on |
|---|---|---|
| `ingest` | 23.9, 25.0 | 0.44, 0.51 |
| `rearrange` | 42.4, 45.6 | 0.48, 0.61 |

Under `ingest` two thirds of writing an event was waiting for the directories of its way. Copying the path from the call instead (commit c462d07e) gained 2 to 3% of the serial stage, which is within the noise, and was reverted.

## A shelf of pages

Reading pages that the kernel already had was about a tenth of the variant's time. The store now keeps a page that is fetched twice, checked and ready to search (`store/shelf.go`).
It takes a thirty-second of the memory, and borrows what the resident tables have not claimed. That leaves all the shares together at one half.

| µs an operation: before, after | Plans | The process |
|---|---|---|
| `rearrange`, 4 GiB | 9.9, 8.5 | 38.7, 37.4 |
| `leases`, 4 GiB | 5.3, 4.1 | 23.3, 22.0 |
| `ingest`, 4 GiB | 4.5, 3.3 | 22.6, 22.5 |
| `rearrange`, 512 MiB, where the shelf holds an eighth of the store | 8.8, 8.9 | 34.8, 34.3 |
| `ingest`, 512 MiB | 5.3, 5.0 | 25.5, 25.2 |
| `ingest`, 128 MiB | 4.9, 4.7 | 22.6, 22.4 |

So plans gain 14 to 26% while the shelf can hold the store, and a much larger store neither gains nor loses. With rounds 1 ms apart, the process gained 1 to 4% at 4 GiB.
The rows include a second change: a listing's plan no longer seeks in resident areas or pending rows. By itself that took those plans from 0.42 to 0.27 µs an operation under `rearrange`, and from 0.16 to 0.09 under `leases`.

| Tried by itself, and not kept | Result |
|---|---|
| The lookahead asks for a page's place on the shelf | Nothing beyond the noise |
| The worker holds the latch for a whole write, and not for each change | 1 to 2% of the serial stage |
| The lookahead takes 64 calls and not 32, and a search asks for only a quarter of its page | Nothing |

**The aims of a third less time and of 2.5 µs in the serial stage are missed.** That stage takes 2.8 to 3.7 µs here, as before, and a standby is unchanged.
Under `rearrange` listings are now a fifth of the variant's time, and following the atlas a seventh. A cache of whole ways was not built: it would hit on the busy paths, whose steps are already in the processor's caches.

## Towards 200 GB

`BenchmarkSize` fills a store that is given 2 GiB with entries and backlinks, flushes it, and opens it again as after a kill. Each figure is from one run on four cores (noisy), with the pages in the kernel's cache.
An import loads 60,000 rows at a time in key order. A resync loads 100 at a time in 40 lanes. An absence is an import, and then checkpoints that change as many files at random as there are.

| | Files | Disk, MB | Processor time to fill, s | Live memory once opened, MB | Processor time to open, s |
|---|---|---|---|---|---|
| Import | 1 million | 79 | 1.6 | 12 | 0.01 |
| | 10 million | 786 | 16 | 31 | 0.02 |
| | 30 million | 2,359 | 46 | 71 | 0.06 |
| Resync | 1 million | 83 | 3.3 | 12 | 0.01 |
| | 10 million | 811 | 33 | 31 | 0.03 |
| | 30 million | 2,365 | 103 | 105 | 0.17 |
| Absence | 1 million | 79 | 4.5 | 12 | 0.02 |
| | 10 million | 1,031 | 49 | 190 | 0.59 |

It has two descriptors at every size. Memory is 10 MB, 2.0 bytes a file for the outlines, and the pending rows, which have their own bound.
So 2 billion files would take 4 GB of outlines, which `Open` reads. By that arithmetic such a copy needs about 16 GB to keep its live data under half. No store of that size was made.

**One cost grew with the store.** Every `Append` copied all sections, of 416 bytes each, and summed them several times. So a fill was quadratic, which these sizes are too small to show.
A layout now points at its sections, and shares those that stay as they are. An edition carries the sums. `BenchmarkManySections` makes up the sections, of which 50,000 are 200 GB:

| ms for an `Append`, in three runs of each, alternately (noisy) | Before | After |
|---|---|---|
| 1 row, 5,000 sections | 3.7, 3.6, 2.6 | 0.06, 0.06, 0.06 |
| 1 row, 50,000 sections | 36, 41, 20 | 0.25, 0.57, 0.10 |
| 10,000 scattered rows, 5,000 sections | 20, 24, 20 | 23, 21, 21 |
| 10,000 scattered rows, 50,000 sections | 68, 53, 51 | 44, 31, 27 |

An `Append` still copies 8 bytes a section, and each pass of the writer still looks at all of them. A query follows one more pointer, whose cost was not measured.

**The first listing after many deletions** (`BenchmarkFirstListing`) took 2.4 to 7.1 ms after 10,000, 2.2 to 4.1 after 100,000, and 2.3 to 4.0 after a million. The second took under 0.05.
In each, the last 10,000 were not yet stored. Littered sections had been rewritten meanwhile, so the time follows the deletions since the last checkpoint, and not all of them. A writer that a slow disk holds back would leave more, which was not tried.
