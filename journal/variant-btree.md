# The B+ tree variant of the second specification

Its row of the design: B+ trees behind a write buffer, writes scheduled by the directories that they touch, timers
in a heap, SipHash and AES-CTR. Times are from otherwise idle virtual machines of 8 cores (AMD EPYC), unless they are
marked *busy*. Those are from a machine with several times more runnable threads than cores, and only compare two programs that ran side by side.

## The figures

These are from `make gate` on `ingest`, with 100 million files and 4 GB. The machine's page cache could hold the whole store, which flatters the load once it has warmed.

| | Measured | Limit |
|---|---|---|
| Disk and memory a file | 90.7 and 1.7 bytes | 100 and 4 |
| Cold reads for a `stat`, a `getxattr`, a missing name, a page and a `create` | 1.00, 1.00, 0.03, 1.47, 0.03 | 1.1, 1.1, 0.1, 3, 0.5 |
| A `stat` 25 deep, against one 4 deep | 1.56 | 2 |
| Chosen names, against random | 1.18 to 1.50 | 2 |
| The worst request | 0.47 ms, and 27 µs a weight for a light one | 2 and 50 |
| From a cold standby to a first round | 0.38 ms; 0.42 at 200 million files | 300 |

| The load, from cold, for 20 s | Serial stage | Its fetches for 1,000 writes | Held a second | p99 in ms |
|---|---|---|---|---|
| `ingest` | 0.29 | 0 | 120,000 | 64 |
| `leases` | 0.30 | 0 | 119,800 | 6 |
| `browse` | 0.10 | 0 | 120,000 | 7 |
| Draw 1, in two runs | 0.20, 0.35 | 0.001, 0.18 | 119,800, 119,000 | 12, 155 |
| Draw 4, a little earlier in the work | 0.32 | 0.48 | 116,900 | 741 |
| `leases` at 200 million files | **0.80** | 0 | **108,900** | some refused |

Both tables are from before the drains were paced. A whole run after that gave 94.2 bytes of disk and the same reads, but **0.69 with 104,700 held**, while other guests were taking the machine's time.
Three runs of each program in turn then gave 0.36, 0.35 and 0.32 before, and 0.38, 0.46 and **1.71** after, with a p99 of 31 to 38 ms before, and 128 ms, 211 ms and refusals after.
The machine lost 6 to 7 s to other guests in each run before, and 8, 31 and 123 s in those after. Whether that is the cause or the effect is not known, so a regression is not ruled out.
A last whole run on another machine met every limit, with 93.7 bytes of disk, 0.44 and the load held.

Draws 1 to 16 were each run at 10 million files, at various stages of the work. Their last runs gave 0.06 to 0.30, with the load held. Draw 1 missed at first, as told below.

## Not bbolt

Two million files were put in bbolt in order, with full pages, as an entry and a backlink each.

| *Busy* | bbolt | Limit | This store as first written (5 million files) |
|---|---|---|---|
| Disk a file | 147 bytes; 281 after 5% more at random places | 150 | 120 |
| A cold lookup | 1.10 major faults, each holding a thread, and 79 µs | 1.1 reads | 1.00 reads in a batch, and 29 µs |
| A random insertion, 20,000 to a transaction | 34 µs and 5.7 KB written | | 13 µs and 2.8 KB |

bbolt spends 16 bytes on each record's header and shares no prefixes, splits a full leaf in two, reads only through
its map, and has no checksums on its leaves. Packing many records into each value would cure the first two, and leave
little of bbolt in use. So the store is our own, of the same kind.

## From 119 bytes a file to 91

The first leaves shared only the keys' prefixes. An entry took 88 bytes, a backlink 17, the index and the ends of leaves 5, and holes too small for an extent 9.
A digest and a name alone are 57, so the rest had to give.

| Option | Bytes a file | |
|---|---|---|
| Flags for common values, such as mode 0644 | about 100, on paper | It fits the generator, and no real archive. |
| A template for each extent, so that a drain copies records unchanged | about 96, on paper | An extent spans directories that were filled at other times. |
| **Each record as it differs from the one before** | 91 to 93 | A node's numbers are left out or given as differences, and so is a backlink's directory. |

A drain must now decode and encode every record, and a lookup must follow a leaf from its start. Numbers are therefore read and written a word at a time (package `varint`),
and a lookup rebuilds no key on its way. With pages that are used again, that took a page of 100 entries from 46 to 34 µs, and an uncached `stat` from 6.3 to 4.5 (*busy*).
The gate's fill flatters this: neighbours were made within milliseconds, by one owner, and their three times are equal.

## How the buffer drains

This is the first design. "The wheel and patches" has replaced its rules of ripeness, its pace and its commits.

With random writes, a B+ tree costs one leaf for every few changes that reach it together. At 200 million files there are four
million leaves and memory for about four million changes, so a leaf gets about two. Reading and writing each leaf by itself would then take
40,000 reads and 40,000 writes a second from a disk that has 100,000 in all.

- **A branch is drained whole.** Its 36 to 72 leaves lie side by side, so that is one read and one write. At two changes a leaf, six leaves in seven are dirty anyway.
- **Leaves are left full**, since none is changed in place.
- **A branch is drained when its buffer's share of its extent, times its wait, reaches twenty seconds.** That is the rule for the size of an order in
  a warehouse: it gives the least rewriting for the memory used. Draining the fullest first would rewrite a hot branch at every checkpoint, and never free the memory of a cold one.
- **Nothing is synced as it comes.** The host keeps checkpoints, so a commit every ten seconds is enough. At first each commit wrote every buffer, which was thought to cost
  about what a log would. At 100 million files that was 235 MB each time, and it went on in an idle cell. A commit now adds only what is new to the *spool*, which is written anew when it is mostly garbage.
- **Drains that have no hurry are paced.** After a fill every branch goes quiet at once, and the whole store was rewritten at the disk's full speed, beside eight other copies and the logs.
  They now rewrite the file at most once in 256 s, each writer waits for its extent to reach the disk, and no block is freed before `Close`. Under `ingest` at 10 million files and 2 GiB, a copy then wrote
  14, 9, 13, 15, 18, 19, 22 and 19 MB/s in the first spans of ten seconds after the fill, where 15 was wanted throughout. The fill wrote each byte 1.2 to 1.4 times, and twice at 100 million files.
- Buffers on disk, as in a Bε-tree, came to about the same traffic on paper and to a further read for each listing. They were not built.

A resync first ran at 0.8 million files a second, because each batch fell into the one branch that was being drained. A large batch that lies beyond
a branch's last key now gets a branch of its own. One store now feeds another at 5 million files a second, in one process.

Searching the buffers took an eighth of a seat's processor time, since each step followed an offset into the log. Their order now repeats four bytes of each key, and a filter
spares most lookups the search. The overlay has such a filter too.

## Listing over deletions

A listing of one entry took 6.5 ms after 100,000 deletions in its directory, and still 5 ms once they were stored, and any user could repeat it thousands of times a second.
A branch that is mostly deleted is now drained at once, and the first listing to pass a long run in the overlay notes a *gap*, which later ones jump. That gives 0.11 and 0.19 ms (*busy*).

## The serial stage waits for memory

The first version took 11 µs a write on a mix like `ingest`, and 13 on one like `leases` (*busy*). Nearly all of it was cache misses, about 35 in a row.
These together brought that to 5.8 and 7.9, side by side with the first:

- Edits go on a small *desk*, and another goroutine files them in the overlay (since changed: see "Plans wait for memory too"). The desk also says in one load that what a plan saw still holds.
- A plan hands over the search itself, as far as the last component, with permission already checked.
- Loops of independent loads warm the ledger for 32 writes at a time, and for 32 changes in a standby.
- Results are built in memory that is used again, and copied out once.

The ledger's own open hash table was meant to make that warming work better than it does on Go's maps. Its gain alone was within the noise.
Huge pages in the gate showed no clear gain either: 0.33 against 0.39 on `leases`, but 0.29 against 0.25 on `ingest`.

**Lanes gain less than was hoped.** Declaring in the serial stage took a third of a large round, and under `ingest` few writes could run ahead, because one `Open` in a hot
directory holds back all that follow there. Declarations now run in the lanes too, and lanes are used only for a stretch of at least 256 writes that the plan
expects to be nearly all independent, and spread over directories. They were meant for a bulk deposit, but one that fills a directory at a time took 3.0 to 4.4 µs a write with lanes,
and 2.4 to 2.6 without, so it no longer gets them. Whether they gain on a spread deposit has not been measured on a quiet machine. Such a deposit's plans also each fetched and built the same route:
planning the first call of each directory ahead of the others took that work from 24 to 8 s for 3 million files. A test runs the suite's random rounds with lanes at every size.

## Deep paths

A resolved directory path is remembered by its SipHash. Nothing is invalidated: an array holds the last round that moved, removed or re-permissioned
each directory, by hash, and a route is checked against it. Checking every stop made a `stat` 25 deep cost 3.6 times one 4 deep. A route now carries a summary of
who may not search it, and only its last stop is checked unless a directory with subdirectories has changed: about 1.5 times.

Drawn workloads rename directories, and use the new path without waiting for the reply. That did two kinds of harm.

- **A route was all or nothing.** Draw 1 renames 2,000 directories a second in a tree 28 deep. Every request beneath one went back to the root, often twice, and the
  gate held 62,000 operations a second with the serial stage at 1.88. A search now starts from what is still true of its route, and a new route from its parent's: 0.24, with the load held.
- **A plan found nothing**, and the serial stage fetched 111 records for 1,000 writes. Waiting for the latest round did not help. The plan of a rename now leaves a *forecast* of where
  the directory will be, which other plans follow. That left 3.5 on draw 1 at 100 million files, where plans overtake each other on the disk. So a plan that is lost waits for those of earlier rounds: 0.001 and 0.18 in two runs.

## The ledger changes hands

A machine takes over the standby's sessions, handles, leases and timer heap, and keeps undo records for its views. So `Start` takes under a millisecond with every table
at its limit. Building the heap at `Start` took 290 ms there.

## Rules 5

A moment carries its rules, so a view answers by those of its round. The store's files are unchanged.

- **Sealing waits for its turn.** It raises directories that belong to other lanes, so no write to a file with a default, or in a directory with one, runs ahead.
- **An inode's holders are a linked list of rows** in the ledger, which a view can walk as of its round. Counts alone would make the end of a session visit all its handles.
  That costs a further row for each session that has an inode open, under rules 4 too. Its cost in time was not measured.
- A plan fetches the ways that a write may anchor or pin, and a shared file's other places if anybody watches. It goes by the rules of the latest round, so Apply may fetch a little at the switch.

## Rules 6, and deleted files

Rules 4 are gone. The store's format is unchanged: a leaf keeps a node's parts as a whole number and a watch record as plain bytes. No speed was measured for these changes.

- **A feed's record says how it is numbered.** All zeros give the cursors of rules 5, so only `Watch` and the giving of slots ask for the round's rules. A machine looks for feeds without slots once.
- **The ledger counts the records in each slot.** A scan of all feeds would make a light `Watch` read about a megabyte. A bit for each slot would go wrong in a resync, when two records can share one.
- **A near way is an ordinary way that does not begin at the root.** Its first directory is found by its parent record, so pins and anchors need no second walk.
- **A view notes whether its round left a job**, since the set of jobs has no history.
- A grant or a renewal writes its session and arms a timer only if the session's deadline rises.
- **Each checkpoint looks up the store's two files by name**, which is three system calls at any size. The leaves must be the file that is open. At first the root had only to exist (see "Files that others harm").
  The link count of the open leaves alone would miss the root, and a file that was moved away. A root that a commit has put back before the check is no loss.

The first attempt gave `Missed` to a directory that moves under rules 5 too. One of sixteen random seeds caught that.

## Plans wait for memory too

A profile of the gate put 12 µs an operation into plans under `leases`, and 25 on draw 300549 (*busy*). Reading files was about 2 of those. The rest was some forty cache misses in a row, none above 0.7 µs.

Runs of the gate differed by 40% on that machine, which hid most changes. So the gate's rounds and reads were recorded once, and replayed on one thread, with the thread's processor time taken for each stage.
There were a million files and 500 MB, which gives the atlas about the share of the directories that it has at ten million in 4 GB. Rounds had 70 to 85 calls. Every version gave the same checksum of all replies.
These are µs an operation, from three runs of each program in turn (*busy*). The collector's own threads and the drains are in neither.

| | Plans | Apply | Reads |
|---|---|---|---|
| `leases`, before | 7.22, 7.30, 7.56 | 3.54, 3.64, 3.63 | 0.59, 0.62, 0.62 |
| After | 5.09, 4.67, 4.21 | 2.75, 2.52, 2.19 | 0.48, 0.43, 0.38 |
| Draw 300549, before | 12.33, 12.02, 12.06 | 2.98, 2.86, 2.88 | 1.48, 1.49, 1.44 |
| After | 9.74, 8.68, 8.87 | 2.26, 1.97, 2.04 | 1.13, 1.02, 1.03 |

Plans now include the filing of edits, which had a goroutine of its own and is not in the rows before: about 0.4 and 1.0 µs by the profile. The store's 0.5 and 0.9 µs did not change.
**The aim was to halve these, and it was missed.** Each change is below against the one before it, for `leases` and then the draw. Those are one or two runs side by side, which differ by 10% or more by chance.

| Change | Gain by itself |
|---|---|
| The caches are read without a lock | None: plans went from 7.7 to 8.5 and from 12.6 to 14.1, as did stages that it does not touch. A lock waits for earlier loads, so the next change needs it. |
| A *survey* begins each plan. It takes each step for 32 paths before the next, reads for all of them at once, and spares a `Stat`, `Open` or `Acquire` of a plain file its coroutine. | Plans 8.5 to 5.1, and 14.1 to 10.9 |
| The changes that a listing merges are read ahead, and so is a cache's log before it is repacked | Within the noise in the replay; plans 25.4 to 24.3 in the gate on the draw |
| A listing copies a plain file's numbers without decoding them | Reads 0.62 to 0.45, and 1.64 to 1.23 |
| Routes that the atlas lacks are built level by level for a batch, and a directory on the way is remembered only if paths branch there | Within the noise, and one run of the gate was 9% worse. It allocates fewer routes, and replaced the survey's fixed three tries. |
| The first plan or read that needs a round's edits files them | Apply 3.48 to 2.90 and 2.71 to 2.27 under `leases`; not seen on the draw. The profile had 0.32 in waking the goroutine. |
| A round's old rows are a list with an index, not a Go map | Apply 2.90 to 2.46 in one run and 2.27 to 2.66 in another; 1.61 to 1.42 on the draw |
| The ledger's loads are gathered first and then made in one loop, and take in holders and both ends of a set | Apply 2.66 to 1.70 and 2.46 to 2.38; 1.42 to 1.25 on the draw |

The last shows a wrong guess in the section on the serial stage: a loop that hashes a key and then loads its cell is too long for the processor to have many loads in flight.

An atlas four times as large took 4 to 26% off plans. It was not kept, since its bound would be an eighth of the memory, and at 200 million files it would miss as often.

In one run of the gate on the draw, a `stat` 25 deep went from 2.43 to 1.63 µs, and one 4 deep from 1.63 to 1.31. The serial stage's fetches rose from 0.08 to 0.19 for 1,000 writes,
perhaps because a lost plan is retried against what has been filed, which may now be older.

What is left of a plan under `leases` is the kernel's copy of each leaf (0.9 µs), its checksum and the walk through it (0.7), and batched misses in the caches and the atlas (about 1.4).
Nothing here was measured on a quiet machine, in a cell, or with more than a million files.

## The trash and cache leases

- **The trash is in the tree, as one group.** It has a shard of the overlay to itself, so a cursor passes from one deadline to the next and gaps work there too. A list of the deadlines in the overlay would have needed its own history for views.
- **The machine keeps a key that no trash record is below.** A purge compares that with the time, and reads nothing unless it has lapsed.
- **Gauges are rows of the ledger, and their rises are on the bill**, so they are paid in turn. Where a limit on room applies, a user's writes do not run ahead. Lanes have never shown a gain that would pay for a bound on what a stretch can add.
- **Cache records are rows too**, with sums by directory. Sums, unlike a pointer to the recall, stay true when a resync brings two recalls in any order.

In a profile of `ingest`, putting records and moving gauges were under 1% of the processor time. Filing and storing the records were not measured apart.

## Forty million files in 1 GiB

The gate's rounds were recorded, 1.4 million operations for each workload, and replayed on one thread from a cold store. The process had 640 MiB, and 1 GiB with its page cache. Draw 300549 had 6 million files.
Every version gave the same checksum of all replies and changes. Times are processor µs an operation for the whole process, in runs that took turns (*busy*). The replay's own work is 0.5 to 1.2 of them.

| | Before | After | Apply, after | Reads; those that missed | Live heap, MiB |
|---|---|---|---|---|---|
| `leases` | 20.0, 19.6, 15.3 | 17.6, 14.2, 13.4 | 2.8, 2.1, 1.9 | 0.48; 0.39 | 338 to 272 |
| `ingest` | 17.0, 12.9, 16.9 | **18.5**, 12.1, **18.1** | 2.5, 1.5, 2.3 | 0.50; 0.26 | 313 to 291 |
| Draw 300549 | 21.3, 18.4, 20.5 | 19.0, 18.5, 15.9 | 2.2, 2.1, 1.7 | 0.49; 0.10 | 308 to 286 |
| `browse` with no skew, once | 22.6 | 18.9 | 0.9 | 0.75; 0.57 | 272 to 202 |

The aim was 18. The machine's speed moved by a third between runs, and `ingest` shows no gain. The largest item is the kernel's, about 15 µs for each read that misses, and a lookup already makes only one.
Each change below is against the one before it, for `leases` and then the draw. *Relative time* is user time divided by that of the replay's own work, from one run. It moves by 10% by chance.

| Change | Gain by itself |
|---|---|
| The desk is swept. An old edit in a quiet tray kept whole arenas alive. | Live heap 336 to 248 MiB, and 309 to 266. No time. |
| The level is in sections, a plan of drains looks at a sample, and a load of 128 KiB gets its own branch | `Load` 446, 600, 764 ns a file to 170, 199, 154; through a flush, 550, 683, 811 to 444, 437, 295. That is for 2 million files, so it shows only the third part. The first two are for 200 million, where each batch would have copied 2 MB and visited 90,000 branches. |
| A lookup hashes its key and finds its branch once, and a batch's fences are read ahead | Relative time 15.9 to 14.8, and 14.8 to 14.0 |
| The atlas is bounded by its bytes, a sixteenth of the memory, and has sixteen times the places | 14.8 to 12.3, and 14.0 to 13.2. Allocations an operation 4.8 to 3.0, and 7.2 to 6.2. |
| **Removed:** a record is cached only at its second read (5b771550, "btree: cache a record only when it is read a second time") | 12.3 to 12.8, and 13.2 to 14.2, with 9% more reads |
| A listing's plan leaves the overlay to the read, which merges in memory that is used again | 12.8 to 12.9, and 14.2 to 13.3. The draw allocates 400 bytes less an operation. |
| A drain copies unchanged records as they are encoded | A standby that is short of memory: 9.5, 10.3, 9.8 µs an operation to 8.6, 8.0, **10.4**. That is within the noise. |
| `Open` reads indexes and sorts buffers in eight parts, and buffers take at most 512 MiB | Cold, after an end without `Close`: 1.48, 1.14, 1.10 s to 0.74, 0.74, 0.79 |

A cold `Scan` took 226 to 316 ns a file, and was left alone. The new plan of a listing at first jumped gaps only at its start, which took one over 100,000 stored deletions from 0.19 ms at worst to 0.32.

**The replay is too short to fill the buffers, so it leaves out most drains.** A standby took 1.2 to 2.4 µs an operation of `ingest`. With 27 MiB of buffers, which do fill, it took 8 to 10, of which drains were four fifths.
Fed faster than the rated load, one checkpoint then waited up to 2.2 s for room. Two hundred million files in 2 GiB have 2.5 times as much buffer a file, so about 4 µs is to be expected there in the long run, where 2 was wanted.
A drain costs its whole extent, so the cure is a second tier of buffers on disk, and that needs a new format.

## A sixth less, where half was wanted

Six workloads were recorded at a tenth of the rated load, with every term ten times as long, and replayed on one thread: 1.45 million operations each, 2 million files and 1 GiB.
Two cores of that machine could differ twofold, so the programs that were compared shared one core at the same time. Every version gave the same checksum of all replies and changes.
These are processor µs an operation, from three such pairs (*busy*). The whole includes the collector and the drains.

| | Whole, before | After | Apply, before | After |
|---|---|---|---|---|
| `leases` | 6.50, 6.72, 6.62 | 5.48, 5.76, 5.52 | 1.81, 1.81, 1.76 | 1.61, 1.69, 1.59 |
| `ingest` | 10.04, 9.44, 9.46 | 8.48, 7.73, 7.70 | 1.91, 1.71, 1.72 | **1.99, 1.75, 1.72** |
| `browse` | 6.43, 7.74, 8.01 | 5.17, 6.43, 6.70 | 0.51, 0.69, 0.71 | 0.50, 0.68, 0.72 |
| Draw 300549 | 12.80, 13.45, 14.21 | 10.80, 11.31, 11.70 | 1.65, 1.72, 1.82 | 1.66, 1.74, 1.78 |
| Draw 71113 | 9.94, 10.04, 10.04 | 8.40, 8.25, 8.18 | 0.91, 0.85, 0.84 | **0.95, 0.87, 0.85** |
| Draw 52807 | 8.40, 10.79, 11.74 | 6.69, 8.81, 9.59 | 0.71, 1.07, 1.13 | 0.72, 1.07, 1.12 |
| A standby, `leases` | 1.20, 1.97, 1.62 | 1.05, 1.70, 1.36 | | |
| A standby, `ingest` | 1.44, 1.27, 1.29 | 1.24, 1.07, 1.13 | | |

**The aim was missed, and Apply gained only under `leases`.** Each change below is against the one before it, in one run.

| Change | Gain by itself |
|---|---|
| A leaf's first five fields are read without a branch, and a listing finds all of a node's numbers in one mask | 9.50 to 8.45 on draw 71113, on two cores. A first form, which expected neighbours to differ in time, gave 3%. |
| Each change to the ledger is announced six ahead, and its memory is asked for by the prefetch instruction | **None in Apply:** 3.09 to 3.08 under `leases`. A standby 1.93 to 1.84. |
| Timers are in a heap of bins, each ordered only when it is due | Apply 3.08 to 2.96 with bins that were always in order, and about 6% more without. It also ends the copying of one huge heap as it grows. |
| The overlay is hash chains linked by serial numbers, and a shard is sorted only when it is listed or has 64 waiting | 16.28 to 14.46 under `ingest`, 17.80 to 16.20 on draw 300549 |
| A rename seldom voids a route that does not pass it, and the atlas hashes with the runtime's keyed hash | Plans 8.89 to 8.26 on draw 300549 |
| Buffers and caches ask for their memory in batches, and a buffer is searched in eighths | A seat's store 0.89 to 0.67 under `ingest`, and a standby's 1.40 to 1.28 |
| A full atlas takes one new route in sixteen, and the others live in the plan | **No time:** 18.79 to 19.01 on draw 300549. The heap that the collector scans fell from 163 to 138 MiB. |
| The survey settles missing names and small xattrs; later, plain writes too | Plans 9.32 to 9.07 on draw 71113; 4.67 to 4.38 under `ingest` |
| A drain copies a run of records at once | 177, 176, 210 ns a record to 162, 142, 140 |
| A survey's keys and values are in memory that its plan uses again | 1 to 3% of plans, and 120 to 250 bytes less garbage an operation |
| The atlas is halved, to a thirty-second of the memory | No time: 18.73 to 18.79 on draw 300549. The live heap fell from 442 to 387 MiB. |

These were not kept. Edits in slabs of 64 took 4% off Apply under `ingest`, but each slab would keep the one before alive for as long as the load is heavy.
Emptier hash tables together with no prefetch of the call made Apply 3 to 7% slower, and prefetching into the outer cache 15 to 26%.

Three guesses were wrong.

- **That Apply still waited for memory one miss after another.** A miss costs 150 to 190 ns there, and 13 ns among others, which the old loops of loads had already reached. After the prefetches themselves, at 12%, no function of Apply had more than 4%.
- **That draw 300549 lost its routes to chance collisions.** Half its paths miss the atlas because a directory above them has really moved, and each then takes four steps. Routes keyed by parts of a path would save about 5% there, on paper, and cost elsewhere.
- **That a recording under overload would do.** Its requests were seconds old, so their paths led nowhere, and plans on that draw took 14 µs instead of 9.

Listings and reads of leaves are now over half of a plan. Only 16 to 37% of listings repeat one of the same quarter second, so pages are not cached. Writing replies straight from a leaf's fields would save about 7%, on paper.
Nothing here was measured in a cell or beyond memory. In a profile of a cell of 200 million files in 2 GiB, taken before these changes, the collector had nearly a quarter of a seat's time, with 1,300 MiB live.

## Half the memory at 200 million files

In that cell's heap profile the host had about 110 MiB. Buffers had 400, the extents' indexes and their branches 260, directories 175, the other cache 128, the atlas 101, and the ledger, overlay and plans 130.
The first guess, that something large was full of pointers, was wrong. Four fifths were plain bytes. The collector's work was in 1.65 million small objects, a third of them the atlas's, and it came often because there was little room for garbage.

Each part had a fixed share of the memory, and nobody counted the indexes. Now the buffers get what indexes and directories leave of 35%, but at least a tenth and at most a sixth.

The gate ran `ingest` at a fortieth of that size: 5 million files, 51 MiB and 3,000 operations a second. Its checkpoints were replayed into the store alone, by a made-up clock.
These are for the last 125 s of 200, from three runs side by side (*busy*). Writes and garbage differed by under 1% between runs. Forty times the first row is 195 MB/s, where the cell wrote 150 to 190.

| Each on top of the one before | Live, MiB | Objects | Written, MiB | Garbage, MiB |
|---|---|---|---|---|
| Before | 20.6 to 20.9 | 22,700 | 582 | 552 |
| A buffer's log grows by a fifth, not a half, and uses the allocator's rounding. It drops what is superseded whenever it is copied, mostly without being spooled anew. Its stem is no object. | 19.9 | 20,500 | 524 | 565 |
| Buffers give way, and a shard of directories has an eighth of its limit to spare | 18.2 to 18.4 | 20,900 | **620** | 568 |
| A sixteenth to spare | 18.2 | 20,800 | **600** | **577** |

User time was 3.46, 3.62 and 3.61 s before, and **3.84, 3.68 and 3.79** after, with a collector that had room to spare. So 12% less memory costs the store 3% more writing, as much more reading for drains, and 5% more garbage and time.

The atlas was halved again, to a sixty-fourth of the memory. In 25 s of the gate at 12,000 a second, plans took 7.13, 7.02 and 7.18 s on draw 300549 before, and 6.96, 6.82 and 7.15 after. Under `leases` they took 6.31 and 6.13.

Scaled up, the variant's 1,190 MiB become about 1,010, and the objects about 1.2 million. **That is arithmetic: no cell was run.** It leaves little slack, and a larger ledger would pass the half.

| Not kept | Against the third row, or the atlas as it is |
|---|---|
| Logs that grow by a third, or by a tenth | 642 written and 541 of garbage; 596 and 632 |
| 36% instead of 35% | 587 written, but 20 MiB more in the cell, which passes the half |
| Ripeness by a buffer's memory, not its live bytes | 619 written |
| Buffers' filters half as large | No difference |
| An atlas of a 128th | Plans 6.83, 7.08 and 7.55 s on the draw, and 6.64 under `leases` |

**The writes cannot be cut simply.** Seven eighths of the drains' bytes are for entries, and such a drain rewrites 210 KB for 10 KB of changes on average. So they fall only as the buffers grow.
A standby could lend them the 160 MiB that only a seat uses, and write a third less, on paper. It would then have to drain all that within seconds of a promotion, so this was not built.

## Rules 7

The store's format is unchanged. A feed's older stretches stay in the ledger as the bytes of its record, so rows can still be compared. A `Close` in a vault reads its file a second time, to mark it closed.

## Walks over deleted records

Calls by number on a file whose links were being removed passed every deleted backlink, and plans kept each page that they passed. So did the plans of purges over dropped trash.

| Cause | Change |
|---|---|
| The serial stage used no gaps, since the overlay's lag behind the desk. | Each tray of the desk has gaps of its own, which a put cuts at once. |
| All of a file's backlinks share a tray, which was a list that each change walked and each scan sorted. | A tray with more than eight edits keeps them in order. |
| A gap needed 128 deletions in the overlay, and left out both ends of the run. | It needs 16, counts those in the store's buffers too, and reaches from the start of the walk to the next record. |
| The calls of a plan advance together, so each passed the same run before any had noted it. | A call's plan gives up once it has passed 16 more deletions than it has found records. The first call to run passes the rest for all. |
| One query passed all the deletions in a branch's buffer. | It stops after 256 more changes than the records that it wants. |
| A wholly deleted branch of under 1,024 records never counted as hollow. | Three quarters of its records are now enough. A new seat thus has little dropped trash to pass, so a standby need not keep the trash's front. |

Removing 20,000 links with names of 200 bytes, and touching the file by its number after each, took 1,898 µs of processor time and allocated 1.9 MB for each pair. It now takes 83 µs and 37 KB.
By path it took 26 µs both before and after. That is one run of each, with 500 pairs to a round and a checkpoint every ten rounds (*busy*).

The cost is that the serial stage, or a read, fetches what the plan gave up on. A tray has 40 bytes instead of 24, and small branches are drained sooner.
The bound is on the sum, not on each call: the first walk over a fresh run pays for all of it. To spare it that, every deletion would have to read its neighbours.

A cursor now reads the desk before the overlay. In the other order, an edit could be filed between the two, and taken from the tray by another lane. That was found by reading, and no test has shown it.

Handles, leases and holders are rows of the ledger, and leave nothing behind. The search among an orphan's ended holders stops at `HeavyHolders` under rules 7. Under rules 5 and 6 the answer depends on all of them, and it still passes them all.

The tests are in `rules/gaps_test.go` and `store/deletions_test.go`. They count deletions, fetches and pages.

## Files that others harm

The check at each checkpoint saw only that both names existed, and that the leaves were the open file. A shortened file passed, and so did another root.
The store now remembers the root's length and first 128 bytes, the length of the leaves, and the header of the frame that it wrote last. That also finds an old copy which was written over either file.
The leaves are checked before each write too, since a write beyond a lost end would fill that with zeros. A cut in the microseconds between that check and its write is left to the checksums, and so is other damage in place.

Times are not compared, since a backup program may change those of a sound store. A checkpoint costs about five more system calls, and an extent three. The tests are in `store/traces_test.go`.

## Rules 8

Rules 5 and 6 are gone, and the store's format is unchanged. A watch record without a slot is still decoded, so that a copy which returns with such a store can open it and be resynced.
The work was done from the text alone, and the suite passed at the first run. The options that lost below were weighed on paper, and not built.

| Rule | Choice | What lost |
|---|---|---|
| Arrivals | They are in memory, in sheets of 1,024 that are only appended to. A view shares them without a lock, and a new machine takes over the standby's sheets and copies one. | The moves' map and single slice would take 131,072 lookups at `Start`, and copy 2 MB in the serial stage whenever the slice grew. Records in the tree would cost each rename two edits, and `Moves` the disk. |
| Their order | An arrival goes on the write's bill, which is paid in turn. So renames still run in lanes. | Making every rename wait for its turn. |
| Freeing | A session gets an ordered set of its IDs at its first `Unanswered`. A deleted record leaves a vacant cell, which the same slot or a neighbour takes again, and cells are packed once over half are vacant. | Walking up from the floor has no bound, since IDs may jump. Deleting from the sorted slice moves up to 48 KB for each record. |
| Freeing in lanes | A write that ran ahead frees at its turn. A later write of the stretch whose ID is below that `Unanswered` waits for its own turn, since it may be stale by then. | Making every such write wait, which would take lanes from plain gRPC clients. |
| A record that its own round frees | It must not be among the changes. Retry records are still reported as they change, with a list of those edits. Only a round that frees a record of its own lease time reads that list, and filters its changes. | A map of old values, which every write would pay for. |
| The reach | One cursor skips from parent to parent, and stops at the request's limit. A plan counts it under any rules, since its round may be the switch. | Walking every backlink, as the spread does: one directory may have tens of thousands. |
| The purge's allowance | A plan fetches for twice the rise that it sees, and 128 more, since rounds that it cannot see will put records too. | Always fetching the most, which is nine times the least. |

A `Rename` that retains or holds, and an operator's `Override` on the mode or group of a member, run by themselves, as `Retain` does. They change directories of other lanes.

`BenchmarkRename` in `rules` plans and applies 300,000 renames, 100 to a round. These are processor µs a rename for the whole process, from three runs of each in turn (*busy*).

| Before, rules 7 | After, rules 7 | After, rules 8 |
|---|---|---|
| 17.5, 10.2, 17.6 | 10.7, 11.1, 17.1 | 11.0, 17.5, 17.7 |

Every program ran at one of two speeds, so this shows only that the cost is small beside that noise. The fast runs differ by 8%, and the slow ones by 4%.

**Linking by number among removed links** needed no change: the gaps of "Walks over deleted records" cover it, and the reach too. Each of a file's links, with names of 200 bytes, was removed, and a new one was made at the far end by its number.
A pair took 207 µs of processor time with 5,000 links and 142 with 50,000, in one run with 500 pairs to a round (*busy*). The last `Link` of each round passed one deletion. **Each such `Link` still makes one fetch in the serial stage**, because its plan gives up at the run of deletions or is overtaken by them.
The tests are in `rules/reach_test.go`, `rules/retries_test.go` and `rules/arrivals_test.go`. They count deletions, fetches and cells.

## The wheel and patches

In short runs a copy wrote 156 bytes an operation on `ingest` and 425 on `sweep`. The aims were 90 and 230, in the steady state. **They are missed**: `ingest` meets its aim for the first minute, and `sweep` for about two.

The gate's checkpoints were recorded for ten minutes at a tenth of the scale (files, sessions, hot directories and rate), and replayed into the store alone by a made-up clock, with a tenth of the memory and of a lap's bytes.
These are bytes an operation, one run each. The old figures leave out the root file, and the new ones count all that the `Writer` is given. Runs differ by about 5%.

| | First minute, before; after | Minutes 6 to 10, before; after | Worst 5 s, before; after |
|---|---|---|---|
| `ingest`, 2 GiB | 134; 76 | 440; **170** | 876; 257 |
| `ingest`, 7 GiB | 134; 76 | 337; **162** | 922; 272 |
| `sweep`, 2 GiB | 402; 153 | 1,423; **399** | 1,976; 517 |
| `sweep`, 7 GiB | 304; 150 | 998; **381** | 1,654; 525 |

So the short runs had flattered the old store threefold. The new figures still creep up too, since both workloads make the store four or five times as large in ten minutes.

With memory and laps scaled further, the same recording of `sweep` stands for a larger store. At 200 million files and 7 GiB, the first half hour took 4,865 bytes an operation before and 489 after.
At 480 million and 10 GiB, the first 40 minutes took 8,491 and 504. Half of the operations are writes. No store of that size was run, and 2 billion files were not tried.

**The roofline.** What lasts of an operation is 87 bytes on `ingest` (entries 51, backlinks 15, trash 13, directories 7) and 158 on `sweep` (entries 81, trash 58). Names and digests are random, and a sparse patch
shares little, so a leaf is about as long as its changes. The aims thus allow each change to be written 1.0 and 1.5 times. A table that grows at scattered places is written once to be saved, and at least once more to be merged, if a listing is to take few reads.

| Part | What it does |
|---|---|
| **Patches** | A buffer is written as a further extent over its branch's base, with a filter of 16 bits a key. A branch has five at most. That one write both saves the changes and frees their memory. |
| Merging | A layer is merged when the patches above it have cost as much as it would, times their places. The base is drained at a load between 0.5 and 1.5, which differs by extent and by `Phase`, and at 2.5 times that in the trash. |
| **The wheel** | Each branch has one of 64 slots, and is drained, patched or spooled when the hand passes. A lap takes 40 s or 384 MiB of changes. A commit comes four times a lap, and its root has two marks. |
| The spool | It now takes only buffers that are too small for a patch. Its oldest reels are dropped as their buffers leave, and it is renewed in turn, not at once. |
| Loose changes | Handles, leases, retry records and sessions stay in their batches for an eighth of a lap, and only what survives a merge is put in order. |
| Groups in the filters | A patch's filter has each directory or inode too, so a small listing skips the patches that lack it. A branch whose patches have cost listings 2,048 reads is merged. |

These are for minutes 6 to 10 with 2 GiB, on `ingest` and `sweep`, with laps of 512 MiB. Those marked * ran for eight or nine minutes. The wheel was not measured without patches.

| Option | Bytes | |
|---|---|---|
| Three patches | 181; 413 | |
| Three, and bases drained at twice the load * | 161; 394 | Up to three times the disk where records are overwritten. |
| Seven, at twice the load | 144; 341 | A listing may take eight reads. |
| Three, at twice the load, spooling until a buffer has half a base | 196; 467, and 170; 401 with 7 GiB | Memory buys nothing: the spool's write is as large as the patch's. |
| **Five, with patience for the trash** | 171; 352 | |
| That, with laps of 384 MiB, and loose changes | 170; 399 | Kept, for the time that replay takes. |

**Two guesses were wrong.** One was that more memory would be the lever. Every change must be saved within a lap, so memory only matters once a store is so large that its buffers stay small. The other was that `sweep` only overwrites: over a third of its lasting bytes go into the trash.

The store's processor time on `ingest`, side by side for 200 s (*busy*), was 4.1 µs an operation before, 3.5 with the wheel and patches, and 2.9 with loose changes and logs that double while memory is plentiful. Those last two were not measured apart.
The wall time of `Apply` was 2.9, 2.5 and 2.0. The aim of 1.5 for a whole standby is missed. Most of what is left is the cache misses of visiting every branch at every checkpoint, and the copy of each buffer's order, which is 630 bytes of garbage an operation.
A standby could leave every table loose, but `Start` would then have to put them in order, so that was not built.

The oldest mark lagged by at most 32 s on `ingest` and 23 s on `sweep`. At 2 µs, that is up to 7.7 s of replay on the busy machine, where 5 are wanted. It was not timed on a quiet one. The ledger now absorbs a checkpoint beside the tree, which adds nothing to that.

The costs: a listing of a directory that is being changed takes up to six reads, a store under load holds overwritten records until their base is drained, and a copy makes 200 to 600 writes a second, or over 1,000 in the large stores.

Until a cell has switched to rules 8 there are no patches, and a commit once a lap spools everything, so that the files stay those of 0.6.0. The tests are in `store/wheel_test.go`.

**Plans and the serial stage were profiled again, and hardly changed.** On `rearrange` (*busy*), reads of leaves were two fifths of a plan, and descents through directories a quarter. No function of `Apply` stood out.
A plan now keeps the way to where a stale path breaks, which it used to find twice. That is work which grows under overload, but its gain was not measured.

## The audit log

It was written from the text alone, and the suite passed at the first run. The store's format is unchanged.

| Part | Choice | What lost, on paper |
|---|---|---|
| Events | They are those of the bill, which now point to their inode and its former record. Each is encoded once the write has succeeded, so a late refusal has nothing to take back. | A second list beside the feeds' |
| Their order | Each task has a *trail* of bytes. A write that ran in a lane joins the round's trail at its turn, so lanes work with the log on. | |
| Refusals | The subject or place is searched for again, which finds the same, since nothing has changed. | Every search noting how far it came, which all writes would pay for |
| Pages | They are in the tree as one group, like the trash, so a reply takes one range. | A lookup for each, of which a reply may have 1,000 |
| Trimming | A branch of trimmed pages counts as hollow, and is drained at once. It has about 24 records, so their deletions would never have reached a load, and the disk would never have come free. | |

The gate ran `ingest` with opens recorded and nothing trimmed, beside the same program with the log off, at 50,000 a second each (*busy*).
An operation took 31.9 and 32.0 µs against 30.6 and 30.3, with the generator's share. `Apply` took 8 to 9% more processor time, and the serial stage's busy share rose by 14 to 16%.

## The host's audit undid the loose changes

In a cell's profile, 10 to 14% of a standby was the gathering of loose changes, called from `Scan`. The audit asks for a little of a range without an end at every checkpoint, and any such range was taken to need them.
So they were put in order at once, which is what they are loose to avoid. The gate has no audit, and had never shown it. A scan now gathers only when it comes to a loose table.

The gate's checkpoints were recorded for 20 s, and replayed at their own pace into a standby with an audit's three scans after each. The programs ran at the same time, on huge pages.
These are processor seconds, from three runs (*busy*). The first two workloads had a million files, and `rearrange` four million.

| Each on top of the one before | `leases`, 100,000 a second | `ingest`, 90,000 | `rearrange`, 50,000 |
|---|---|---|---|
| Before | 3.83, 3.65, 3.34 | 2.71, 2.98, 2.68 | 1.94, 2.11, 1.97 |
| A scan gathers only at a loose table | 3.44, 3.15, 3.10 | 2.69, 2.75, 2.57 | 1.76, 1.99, 1.83 |
| A standby drops ended timers without putting their bin in order, and asks ahead for sessions too | 3.18, 3.00, 2.79 | 2.63, 2.67, 2.42 | 1.76, 1.94, 1.85 |

**The aim was a third less for seats too, and nothing that was tried gained there.** Run alone and on huge pages, `Apply` took 3.1 µs an operation on `leases` and 2.9 on `ingest`, where 2.5 is wanted. After its prefetches, no function has more than 5% of it.
The rows for a seat are one pair of gates each, side by side (*busy*).

| Not kept | Result |
|---|---|
| A cache of the blocks that queries read twice, in memory that the buffers cannot use (914ff9e0, "btree: cache the blocks that queries read again") | 24.7 to 24.9 µs an operation on `leases`, and 54.0 to 54.1 on `rearrange`. On `leases` the system calls fell from 0.83 to 0.50 s, but fetching as a whole went from 2.07 to 2.16 s. The guess that the call was the cost was wrong: copying 4 KiB of cold memory seems to cost as much here as in the kernel. |
| An atlas four times as large | `rearrange` took 52.5 µs with either. Plans went from 11.2 to 10.2 s, and the collector from 0.6 to 0.9. |
| Room in a stock for a rename's two paths, and a search for the last slash a word at a time | 55.2 to 55.3 µs on `rearrange` |
| A standby asks for the next eight branches' buffers ahead | From 12% less to 15% more, in six pairs |
| It hashes 32 keys before it sets their bits in a filter | 1 to 13% less in seven pairs, and 5 and 51% more in two |
| Buffers' logs are not cleared when they are made | 1% less on `leases`, and 5% more on `ingest` |
| More spare room in a cache that is far from its limit | 2% more for a standby on `rearrange` |

## What went wrong

The suite passed at the first run, and the gate then made a listing panic. A fence between two directories can be shorter than a key's number,
and a page that ended at one was continued from it. It needs a store of many leaves with uneven records, which the suite does not make. The first regression test for it passed without the fix too, and was rewritten.

On one drawn workload the gate reported leases granted in spite of others. It was overloaded for longer than its sessions live, and does not learn that they have expired.
The first report came half a second after the first expiry, and a build of the gate with sessions of an hour gave none.

A lane read a value from the desk after it had given up the lock, while another lane might replace it. That takes a directory which one lane writes in and another passes through without a route.
It was found by reading, and no test has shown it. It is [mended](bugs/J114-a-value-read-after-its-lock.md).

## What still misses, or is not known

- The one run at 200 million files missed. Its machine was losing time to other guests, and filled at half the usual rate. It was not repeated, so the size itself may be to blame.
- A cold start at 100 million files can leave 8 cores short, as on draw 4. The waits in the first seconds are then hundreds of milliseconds.
- Under `ingest` at 10 million files the variant's own code takes about 2 cores in a seat, where 1.5 were wanted for the whole process. Nearly all of it is cache misses and reads, spread thinly.
- Where directories are renamed often, the serial stage's fetches are few, but not none.
- Disk follows the names. Drawn trees took 78 to 126 bytes a file, and a fill without `Prefix` was not measured. While writes go on, the spool and retired extents come on top.
- Every directory is in memory, so draw 4, with 25 files to a directory, took 7.6 bytes a file at 10 million files. At 100 million it had 75, and took 3.5.
- The first walk over a run of fresh deletions pays for all of it. A run that follows a record may be passed for some hundreds of deletions before its gap is used, so a long page can still pass that many for each entry.
- `Stop` reads the ledger again from the store, since the machine's may have been outvoted. With every table at its limit that took 7 s, as does `Open`, and the ledger has 0.9 GB.
- Directories stay in memory only up to an eighth of it, about five million in 4 GB. Beyond that a cold `stat` can take two reads or more.
- `Close` may drain for 20 s. Branches that deletions have thinned are not merged, unless they are empty.
- Fences are all in memory. Long names that differ only at their ends, in pairs, could make them 6% of those directories' bytes.
