# The fourth variant of specification 2: a log of pages, and rounds in passes

Row 4 asks for a log of values with an index apart, a round in passes, a calendar queue and keyed BLAKE3. Unless it says otherwise, a figure below comes from an
8-core AMD EPYC virtual machine that ran nothing else. Its host was shared, and processor times vary by a quarter from run to run.

## Why not Badger

Two million files, each an entry with a 25-byte name and a 57-byte node and a short backlink, went through Badger's public API with its default options, and were then flattened.
Its times are from a crowded machine.

| | Disk a file | Index a file | Processor time to load a file |
|---|---|---|---|
| Badger, values in its log | 168 bytes | 3.2 bytes | 17 µs |
| Badger, values in its tree | 105 bytes | 3.9 bytes | 18 µs |
| This store | 96 bytes (the gate's fill) | 2.3 bytes | 0.6 µs (`BenchmarkStandby`) |

With values in the log it misses the 150 bytes, and a `stat` needs a block of keys and then a value. With values in the tree it is an LSM tree, which is row 1.
Either way a resync of a million files a second would take 17 cores. Its cold reads were not measured soundly, so no figure is given for them.

## The store

An index with an address for each record cannot fit in 4 bytes a file together with key order. So what is appended is a **page**: about 64 neighbouring records, or 4 to 12 KiB.
The index has a bound, an address and a Bloom filter of one byte a key for each page. A `create` may not read, so changes go to a journal and wait in a **delta** beside their page in the index.
A **lap** passes through the keys and rewrites each page whose delta is worth it. It keeps pace with the checkpoints, so the disk sees no burst.
A page whose delta is large, or mostly deletions, is rewritten at once.

- The changes first waited in a tree of their own, pages were cached in a map, and sessions, leases, handles and retry records were kept a second time in further trees.
  Now one descent finds a page's delta, filter and cached copy, and the live tables are pages that never leave memory.
- The first sweep began at a 32nd of the log, and took 0.7 cores at 10 million files. A lap is now due at half the log or a sixth of `MemoryBytes`.
- A page keeps of each node only what differs from a template, and of each backlink only what differs from the one before. With less waste, that took a file from 134 bytes to 96.
- Cleaning keeps replaced pages below a tenth of the current ones. At a 16th a file took 93 bytes, but cleaning was two thirds of the sweep's 0.4 cores, in 180 s of `ingest` on 100 million files.
- The index has no file of its own. Each segment ends with a table of contents, and each current page is the newest over its whole span, so `Open` reads those in order.
- The manifest lists exactly the bytes that were synced. So there is no torn tail to tell from damage. `TestPowerCutAtAnyMoment` cuts the power at about one operation on files in eight.
- Writing past the page cache took a twelfth of the processor time, but was taken out again, since pages are read through it.

### Writing less

Nine stores may share one disk with the cell's logs. The figures are MB/s from counters in the store, on `ingest` with 10 million files and 2 GiB, once laps are under way.

| | Journal | Laps and large deltas | Cleaning | In all |
|---|---|---|---|---|
| At first | 13 | 16 to 30 | 1 to 42 | 42 to 71 |
| Now, in the minute after a fill | 11 to 13 | 4 to 17 | 0 to 5 | 15 to 32 |
| Now, in the next 140 s | 12 to 16 | 2 to 22 | 1 to 10 | 20 to 46 |

The mean was 24 over the first 70 s, and 30 over 200 s.

- A delta below a quarter of its page is **carried** to the next journal, and the page is left. A lap may carry a third of its burden.
- The cleaner moved pages that the lap was about to replace. An open store now bears replaced pages up to a quarter of `MemoryBytes`, but no more than it has current ones.
- The journal keeps of a change's first bytes only what differs from the one before. That saved 15%, where 30% was hoped for: most bytes are names and digests.
- Pages and journals go to the disk 512 KiB at a time. A dropped journal is overwritten by the next, and other files are freed 2 MiB at a time.

The aim was 15 MB/s, and a fill that writes each byte once. Both are missed, since every change is still journalled. The host keeps checkpoints for 30 seconds, so the journal
could be left to hold only what is still in a delta by then. But a replay would have to tell which pages are newer than a frame, and that was not built.

## The rules

A run of up to 32 writes is resolved, checked and emitted, each pass a loop over columns. A write claims its retry slot, its places and its inodes, and a run ends before a write whose
claim is taken. Three simple rules cover what claims do not. A write whose subject is a directory runs alone. A write that found nothing, followed a symlink or is near a quota must be first in its run.
What commutes is not read until it is emitted.

**The wrong guess** was that a lookup in a B+ tree in memory costs 300 ns. It costs 1 to 2 µs, nearly all misses of the processor's cache. So trees have gone wherever order is not needed.

| What was a tree | Is now | Effect at 10 million files |
|---|---|---|
| Leases by inode and by session | rings of rows, and tables that can be prefetched | `leases`: the serial stage 0.97 busy with 95,000 operations a second held, and then 0.25 |
| Every version of every change that the store lacks | a log with hash chains; only new keys are kept in order, for scans | filing 0.4 cores, and then 0.05 |

A plan also works in passes. It notes which records its requests ask for, and then looks them all up one stage at a time, with prefetching between. That gained only about 15%, where 40% was hoped for.
The prefetch is one instruction in assembly. It and the string casts are the variant's only unsafe code, all in package `text`, and one file imports `unsafe`.
In all, an operation of `ingest` on 10 million files went from 42 µs to between 22 and 25, of which about 8 are the gate's own.

BLAKE3 takes over 100 ns for a short key, which 25 steps of a path cannot afford. It hashes for the filters and gives the entropy. Everything else multiplies its input by a pad of BLAKE3's output.
The few Go maps use the runtime's keyed hash. A cached directory is found by a hash of the path that led to it, so all of a path's are loaded side by side.
That still left 25 deep at 2.9 times 4 deep, so a long path's whole way is cached too.

A scan meets every key that was deleted since the last checkpoint, which let one user make a listing of one entry cost 0.44 ms. A scan now leaves a note of such a **gap**, and the next
checks the history since then and leaps over it, in 6 µs. A request that follows close behind the renaming of its directory is planned by a guess.

A standby keeps the calendar and the lists of leases current, and `Start` hands them to the machine. Copying them took 340 to 440 ms with every live table at its limit, and `Start` now takes 73 to 130 (`BenchmarkFullestStart`).

## The gate, with 100 million files

| Figure, on `ingest` | Measured | Limit |
|---|---|---|
| Disk a file | 96.0 | 150, and 100 for the best |
| A standby's memory a file | 2.6 | 4 |
| Cold reads: `stat`, `getxattr`, missing name, page, `create` | 1.00, 1.00, 0.022, 1.11, 0.023 | 1.1, 1.1, 0.1, 3, 0.5 |
| The serial stage's busy share | 0.28 | 0.5 |
| Its fetches for 1,000 writes | 0 | 1 |
| From a cold standby to a first round | 8 ms | 300 |
| 25 deep against 4 deep | 1.18, and 1.06 to 1.65 in six runs on a small store | 2 |
| Chosen names | 1.03 at worst | 2 |
| The worst request | 1.44 ms, a purge | 2 |

Take the last three without a profiler, under which the process's clock moved only in ticks. One such run gave a depth of 2.17.

| Workload | Serial stage busy | Its fetches for 1,000 writes | Processor time an operation, the gate's included | Disk a file |
|---|---|---|---|---|
| `ingest`, for 180 s | 0.22 | 0 | 30 µs | |
| `ingest`, 200 million files | 0.20 | 0 | 29 µs | 96 |
| `leases` | 0.33 | 0 | 33 µs | 96 |
| `browse` | 0.09 | 0 | 33 µs | 96 |
| draw 101 | 0.13 | 0.03 | 35 µs | **158** |
| draw 102 | 0.19 | 0.20 | 38 µs | |
| draw 103 | 0.11 | 0.03 | 42 µs | **156** |
| draw 104 | 0.11 | 0 | 37 µs | |
| draw 105 | 0.21 | 0.09 | 35 µs | 109 |
| draw 106 | 0.20 | 0.01 | 26 µs | 80 |

These are all the draws that were made, on the last few commits and all but 103 with the profiler on. Each held 120,000 operations a second. With 200 million files a cold standby ran its first round after 9 ms.
Draw 103 first missed, with 1.47 fetches and a p99 of 510 ms. It was run again once a plan made its guess of a rename a pass sooner; one run of each cannot prove that this was the cause.

`Results.Fetches` counts the times that the stage waited for the disk, and not the records that it found in the store's memory.

## What misses, or has not been shown

- `Close` makes a lap, and the gate measures disk and memory after one, so **its figures leave out the journals and the deltas**. Deltas are bounded by a quarter of `MemoryBytes`.
  Two journals can each reach half of `MemoryBytes`, or one and a half times the log if that is less. While `ingest` ran on 100 million files, the store was about a quarter larger than after it.
  A journal's file keeps the largest size that it has had, until `Close`. A small log can be half waste until then.
  After a crash `Open` replays them. The guess was ten seconds, and a large cell took 27 to 59 (see "Large state").
- Names are not compressed, so a tree whose names average over about 72 bytes passes 150 bytes a file, as draws 101 and 103 do.
- The machines had 32 GB, so the page cache could keep whatever a run had read. No run had 4 GB for the process and that cache together.
- Once a machine has stopped, the next checkpoint or start makes the standby's indexes again. With every live table at its limit that takes 1.4 s.
- The live tables are whole in memory, outside the shares of `MemoryBytes`. Memory with all at their limits has not been measured, nor over hours.
- The gate's p99 is 5 to 70 ms, and what causes it has not been looked into.
- The first scan over fresh deletions still passes them all. Only the later ones leap.

## Rules 5

A view must now know who has an inode open, for a draft's retention and for an orphan's holders. So the derived table that listed only the handles of deposits lists every handle,
by inode, write access and session. It is kept under rules 4 too, since a handle may outlast the switch. That costs an entry in memory for each handle, and a further change in the history for
each opening and closing. Neither cost has been measured, and the figures above are from before it. The store's files are as they were.

Anchors and a change's other places are worked out when a write is emitted, like accounts and feeds, so the runs are cut as before.

## Rules 6, and deleted files

Rules 4 are gone, and `isVersion5` marks each difference of §19. The store's files are as they were: a page's template packs `parts` as a number of any width, and watch records are not packed.

- A watch record without a slot reads as one whose shifts are 0, so one piece of code gives the cursors of both versions. A machine keeps a table of the slots that are taken, since otherwise each `Watch` would read up to 4,096 records.
- A lease prolongs its session when it is emitted. That commutes, so runs are cut as before. It can cost a grant or a renewal one more changed record and a moved timer, which has not been measured.
- Plans for reads now rehearse the newest rules, since `Changes` also looks for a job.

The store works through open descriptors, so it never saw a file lose its name. Every fourth `Apply`, and any that fails, now lists the folder once. A `stat` of each file would be about 3,200 calls for 200 GB,
and holding the log's lock would make a checkpoint wait for a lap's syncs. Instead a file counts as lost only if it was needed both before and after the listing, and cannot be opened.

The test that all variants share passed before this change, because `Close` makes a lap and so writes a deleted journal's records again. A crash would have lost them. `TestADeletedFileIsNoticed` demands the error itself.

## Searching a page

A live seat's profile blamed much of the variants' time on waking goroutines. This one has little of that to save: plans, reads and `Apply` run on their caller's goroutine, and a plan's misses go to the disk in one batch.
Only the filing of new keys is handed over, once for 256 of them. In a profile of `ingest` on a million files, the search within a cached page took 1.2 s, and all of `Apply` 2.8.
It compared every key that it passed, and stored the cursor's pointers for each, which costs write barriers while the collector runs. It now works in local variables, and compares only the keys that could end it.

The machine had three runnable threads for each core, so the gate's totals were useless (56 to 230 µs an operation). These are milliseconds in the profiles of six pairs of runs, old and new side by side.
The new program had both this change and the shorter plan for a `Stat`, which makes the same lookups.

| | Old | New | Sums |
|---|---|---|---|
| The search (`lookIn`) | 910, 660, 870, 660, 700, 600 | 710, 540, 570, 490, 470, 340 | 4,400 and 3,120 |
| The delta and the filter (`lookBeside`), unchanged | 450, 370, 470, 460, 310, 350 | 380, 290, 400, 330, 340, 410 | 2,410 and 2,150 |
| `Apply`, unchanged | 1,890, 1,890, 1,860, 2,030, 2,140, 1,920 | 1,940, 2,050, 2,010, 2,050, 1,930, 1,940 | 11,730 and 11,920 |
| Rehearsing reads | 640, 650, 520, 250, 410, 250 | 330, 520, 510, 260, 360, 320 | 2,720 and 2,300 |
| Answering reads | 1,480, 1,410, 1,810, 1,130, 1,360, 1,010 | 1,520, 1,840, 1,690, 1,060, 1,220, 1,210 | 8,200 and 8,540 |

So the search is 20 to 30% cheaper, which is only about 2% of the variant's time. By itself, in six turns of `BenchmarkLookInMemory`, a whole lookup went from 491 to 506 ns to between 475 and 487 on a small store.
On a million records the noise hid any difference (706 to 1,080, and 685 to 1,081).

- Leaving out the second pass of a `Stat`'s plan looked good after three pairs, and not after six. Answering rose by about what rehearsing fell. It is the commit "pagelog: try leaving out the second pass of a Stat's plan", which the next takes back.
- A further stage, to prefetch each lookup's quarter of its page, cost about 65 ns on the small store in four turns of six, and gained nothing that showed on the large one.
- Not tried: filing new keys (1.0 s in that first profile) and the store's merging of deltas (0.9 s) are the next largest items.

## The trash, and cache leases

Gauges, the refusal for room, `DropTrash` and the refusal `CACHED` are worked out when a write is emitted, like accounts, so they cut no run. `Cache`, `SetGauge` and a write that gives up a cache lease run alone.
The trash is an ordinary table on disk, with one key in memory: a floor below which it has no record. A standby keeps no index of cache records, and a machine makes one when it starts.

In a profile of `ingest`, the new rules took 0.5% of the variant's time. Trash records are 3.7% of that workload's changes and 7.7% of their bytes, which the store pays for on top.
The whole cost was not measured against a program without them.

## Large state

Unless it says otherwise, a figure here is for 40 million files of `ingest`, `MemoryBytes` of 1 GiB, and 4 cores of a crowded 32-core machine. **The page cache was not limited**, since the gate's generator shares the process.
For a standby, the checkpoints of a gate's run (40 s of `ingest`, 26 of `leases`, each with the opening of its sessions) were recorded and given to a store alone. Old and new ran alternately.

| Change | Measure | Before | After |
|---|---|---|---|
| The index from a chain of bounds | a cold `Open` after `Close`, s | 1.44, 0.86, 0.63 | 0.16, 0.20, 0.19 |
| That, and replay in groups | a cold `Open` with 573 MB of journals, s | 11.7, 11.5, 11.8 | 2.3, 2.6, 2.7 |
| `Load` straight into pages, on several cores | ns a file, for 4 million | 862, 829, 1,152 | 450, 460, 446 |
| Fewer instructions in a checkpoint | a standby's µs an operation, `ingest` | 3.26, 3.33, 3.04 | 3.01, 2.93, 2.69 |
| | `leases` | 2.23, 2.74, 2.51 | 2.40, 2.42, 2.22 |
| Leases followed without the store | `ingest` | 3.01, 2.93, 2.69 | 2.83, 2.60, 2.35 |
| | `leases` | 2.40, 2.42, 2.22 | 1.80, 1.78, 1.54 |
| `Mkdir` drops no cached directory | directories read for a request; 10 million files, one run | 0.020 | 0.011 |
| Directories cached by place too | seconds in finding paths; draw 300549, 3 million files, 40,000 a second for 10 s | 2.52, 2.13, 2.37 | 1.99, 1.75, 2.35 |

### Opening

`Open` did every checkpoint's work again on one core, and even rewrote the pages that had been rewritten before the crash. It now merges 32 MB of frames at a time, table by table on several cores.
The manifest says up to where in the journals each segment's pages are current, so those pages are left out. That comes after all that the last release reads, and it opens such a store with the same records.
Noting only how far the lap had come was not built: the hot tables come late in a lap, so by estimate it would spare only a quarter.

The index was made by splicing in each segment's pages, which copies a leaf for every scattered page. A current page is the newest with its lower bound, so a hash table of bounds now gives the chain of pages.

A lap now comes after 170 MB of burden at most, which is what 1 GiB gave before. That bounds the journals at about 800 MB of `ingest`. A store with more memory pays with more rewritten pages, which was not measured.
By proportion, 200 million files and the longest journals open in about 4.5 s on 4 cores. That is an estimate, with little slack.

### A seat

A seat took about 18 µs an operation for `ingest`, and 14 to 17 for `leases` and `browse`, without the collector's background work. The kernel's reads are 4 of those, for 0.6 reads an operation in the last two. The rest is spread over dozens
of misses of the processor's cache, none above 5%. The serial stage took 2.8 µs for `ingest` and 2.2 to 2.9 for `leases`. Nothing here moves those figures beyond their noise.

On draw 300549 a request read over two directories from the store. **The wrong guess** was that each `Mkdir` drops those that share its stripe: mending that changed nothing there (2.2 and 2.8, under overload).
A count by cause showed that they were current, but sought under a new hash, since one of the directories above had been renamed.

### What failed

- A cache of single records, under their page's address, cut the reads for an operation from 0.62 to 0.53 in `leases`, and from 0.55 to 0.48 in two runs of three of `browse`. It saved only reads that the page cache answers.
  The variant's seconds in `leases` were 22.7, 24.6 and 21.1 without it and 25.5, 21.9 and 21.9 with it. It is 34c1c6b3, "pagelog: try keeping single records of pages that are not cached".
- Comparing the journal's bytes without a branch gained nothing that showed: 0.68 s before, and 0.71 after.
- Three earlier runs of `Load` gave 373 to 434 ns, before a change to its inner loop that was meant to help. The machine's load changed too, so that change is unproven.

### What still misses

- `Load` misses 350 ns a file, and takes about 640 of processor time. BLAKE3 for the filters is 150 of that, and is part of the format. A cold `Scan` took 256 ns once, and 300 to 333 with the machine overloaded.
- A standby misses 2 µs under `ingest`, and writes 30 to 40 MB/s. A lap spends what it may carry on the first keys that it meets. Carrying the lightest deltas instead should spare many pages, and was not tried.
- A listing costs 40 to 70 µs, which is a quarter of `browse`.

## Fewer blocks, batches and writes

In a cell of 200 million files under `leases`, with 4 GiB for the process and its page cache, this was the one seat that lagged, and as a standby it wrote 60 to 100 MB/s.
The aim was half the processor time. **That is missed**: `leases` costs 15 to 25% less, a tree that fits in memory 0 to 11% less, and `Apply` about the same. What fell is the work for the disk.
This section replaces what is said above of a page's size, of carrying and of cleaning.

The gate's rounds and reads were recorded, and replayed on one thread with a checkpoint for each 30,000 operations and `MemoryBytes` of 1 GiB. Old and new ran side by side on 4 cores of a crowded machine, three times,
and every pair gave the same replies and changes. The new program's store was written by `Load`, as after a resync. Times are µs of processor time an operation, and vary twofold with the machine's load, so only a pair can be compared.
"Cold" drops the store from the page cache at every fourth checkpoint. Nothing here was measured in a cell.

| Load, and million files | In all: old | New | `Apply`: old | New | Blocks read | Batches for 1,000 | Bytes allocated |
|---|---|---|---|---|---|---|---|
| `leases`, 30, cold | 19.4, 29.4, 36.8 | 15.2, 22.1, 31.1 | 2.5, 3.1, 4.1 | 2.2, 3.0, 4.1 | 1.31 to 0.55 | 20 to 11 | 1,610 to 1,470 |
| `leases`, 30 | 14.0, 10.8, 12.3 | 12.0, 8.5, 10.1 | 1.9, 1.9, 2.3 | 1.7, 1.7, 2.1 | 1.35 to 0.58 | 21 to 12 | 1,680 to 1,410 |
| draw 300549, 2 | 20.6, 21.5, 21.2 | 19.8, 20.8, 21.3 | 2.7, 2.8, 2.8 | 2.7, 2.8, 2.9 | 0.69 to 0.34 | 28 to 21 | 3,220 to 2,520 |
| draw 771203, 2 | 15.3, 15.5, 15.5 | 15.3, 15.0, 15.1 | 2.5, 2.5, 2.5 | 2.7, 2.6, 2.6 | 0.58 to 0.23 | 20 to 14 | 3,030 to 2,460 |
| draw 418866, 2 | 12.7, 10.9, 12.0 | 11.4, 10.2, 11.3 | 0.7, 0.6, 0.6 | 0.7, 0.6, 0.7 | 0.78 to 0.34 | 53 to 34 | 1,340 to 1,050 |
| `ingest`, 5 | 17.2, 17.5, 17.1 | 17.4, 17.4, 17.5 | 3.0, 3.0, 2.9 | 3.2, 3.1, 3.1 | 0.69 to 0.38 | 20 to 11 | 2,870 to 2,410 |
| `browse`, 5 | 13.5, 12.8, 13.2 | 12.2, 11.9, 11.7 | 0.9, 0.8, 0.8 | 0.9, 0.8, 0.8 | 0.88 to 0.40 | 48 to 27 | 1,390 to 1,180 |
| A standby, `leases` | 1.50, 1.50, 1.52 | **1.61, 1.60, 1.61** | | | | | 660 to 420 |
| A standby, `ingest` | 3.41, 3.27, 3.18 | 3.40, 3.19, 3.16 | | | | | 1,610 to 890 |

The live heap rose by 5 to 30 MB. Each figure below is from one run or pair, unless it says otherwise.

### Writing a third as much

With 3 million pages and 8,400 scattered changes a second, a lap rewrote 5 KB for nearly every change, and the cleaner then moved more to free that. A store of a 50th of that size, with every bound and rate scaled alike,
showed the same 100 MB/s. These are MB/s at full scale, in six stretches of 400 s, without the journal of the live tables (about 6).

| | MB/s | Disk in the end, MB |
|---|---|---|
| At first | 51, 92, 100, 103, 103, 105 | 328 |
| Pages that fill blocks | 55, 101, 111, 113, 116, 115 | 327 |
| That, and a segment that is over half current is cleaned only at a quarter of waste | 37, 60, 66, 68, 69, 71 | 371 |
| That, and a lap carries its lightest deltas, up to three times as many bytes | 12, 37, 37, 33, 37, 34 | 375 |

The price is a seventh more disk after long scattered writing, and up to 113 MB more of deltas in memory and in each journal. How much longer that makes `Open` after a crash was not measured.

### Each other change

| Change | By itself |
|---|---|
| A page is cut where a block is full, and starts on one | A read touches 1.07 blocks for 2.2. With the store in the page cache, plans took 8.7 µs for 9.4. |
| Copies of recent records, found by the key's hash; the disk is read only once no request can go on; no second pass for a plain file | Plans took 7.6 for 8.7, with 0.55 reads for 0.59 and 12 batches for 20. Keeping the copies current costs a checkpoint 0.16. |
| A lease expires from the roster alone, which holds its timer's row | Plans took 7.1 for 7.6, and `Apply` 2.4 for 2.8. |
| A plan's paths are walked 16 at a time, in stages | Against walking them singly without routes, finding took 1.9 s for 2.25 on `leases` and 2.05 for 2.4 on `ingest`, but 5.3 for 3.85 on draw 300549 in a run that was a sixth slower throughout. A walk that meets an uncached directory is made twice. |
| A delta is extended in place | No time. A standby allocates 32 to 41% less, and holds 7 to 22 MB more. It is kept for the heap that is at its limit, where that gain was not measured. |
| A shelf's leaf is rebuilt less often | 0.07 to 0.11 µs of background work. |
| The tables of leases and timers grow by shards and chunks | The longest `Apply` while 650,000 leases came took 9 ms for 30. The mean rose, from 1.76 to 1.92. |

### Wrong guesses

- Only `Load` filled blocks at first. After the gate's fill a cold `stat` still read 7.0 KiB, for 7.7. Cutting much-changed neighbours anew together made that 5.9, for 0.1 to 0.35 µs of a standby that laps often.
  Most of the rest were pages just over a block, and leaving 192 bytes free in place of 48 made it 4.7. A page of 100 entries now takes 1.67 reads for 1.13, of 13.4 KiB for 16.1.
  A page that outgrows its block takes two, as all did before.
- Caching no page for the sake of one record, now that records are kept, changed nothing.
- Comparing the journal's bytes a word at a time gained nothing clear. It is ae876cf2.
- The new pages made `TestReplayLeavesOutWhatPagesHave` fail, with 5 writes against 9. A segment now notes the journal's end just before its first step, and not when the one before was sealed, which gives 3.
- Renewing an old copy of a record could undo a checkpoint's change to it. Reading the code found that, after the differential test had passed. `TestRenewingUndoesNoChange` has the case.
- Once the roster held a timer's row, every `Renew` started the timer anew, even if the deadline stayed. One that had fired then had two reminders, and fired at 210, 500, 710, 1,000 and 1,210 ms, where §9 wants 400 to 700 between two.
  A second reading found that. The shared tests had passed. `TestARenewalThatKeepsTheDeadlineKeepsTheTimer` has the case.

### What is left

A standby of 200 million files had 1.2 GB live under `ingest`: 460 MB of index, 425 of deltas and 200 of cached pages. That is over half of its 2 GiB, and nothing here lowers those bounds.
Each delta is an object for the collector. A listing still copies every entry three times.

## Rules 7

`isVersion7` marks each difference from rules 6. The store's files are as they were, and so is the cutting of runs: `IfClosed` and a `Close` in a vault read the handles of an inode that their write has claimed.
Plans for reads now rehearse rules 6, which follow more symlinks than rules 7 and so read more.

## Files that are shortened or replaced

Listing the folder saw only a name that was gone. The folder now keeps an **imprint** of each file: its inode, how far it was written, and the last 16 bytes written, without trailing zeros.
Every fourth `Apply` compares each needed file with its imprint, so the `stat` of each file that was avoided above is now paid. Only the tails of the journals and the manifest are read there.

Sizes alone would not do. A file that is shortened and then written again has its full size, around a hole. So each write reads back the tail of the one before, which costs one small read, nearly always from the page cache.
A doubt is confirmed under the lock of renames, and counts only if the file is still needed, so the store's own work is never taken for harm. A file that is replaced by an exact copy does count as harm,
since telling would take reading all of it. Bytes changed in the middle of a file are left to the checksums, as before. Neither cost was measured.

## Walks over deleted records

The gaps spared only views, and only the deletions that the history still had. There were four holes.

| Hole | Now | Test: before | After |
|---|---|---|---|
| The serial stage ended a gap at each key of the round in hand. | A gap says from which version it holds. | 3,000 unlinks in one round, each followed by a call by number, passed 9,000,000 keys | 382,232 |
| A plan left no gap, and took none newer than its own start. | It takes any, and leaves gaps that only plans take. | 50 calls after 3,000 unlinks passed 150,000 | 4,029 |
| The store passed a delta's deletions by itself, so no gap covered them, as after a promotion. | It reports them to the scan. | the same, by reading | 4,029 |
| A page was rewritten at once only with 16 deletions beyond half its records, which one of 32 or fewer records need never have. | A page with as many deletions as records goes at once too, unless it is its table's last. | of 2,000 deleted records of 1.2 KB, all stayed in pages | at most 16 |

The tests are in `rules/gaps_test.go` and `store/hollow_test.go`. A gap may now span a key that its round deletes and then puts back as it was. That is no change, but the history must show it (`TestAGapHidesNoKeyThatItsRoundPutsBack`).

What is left: the first scan over a fresh row of deletions passes it once, as does a scan whose gap has left the ring of 256 or the history. Such a row lasts until its checkpoint is stored and its pages are rewritten.
Under rules 5 and 6 a heavy call on an orphan still visits its ended holders until it meets another, since those rules make the answer depend on all of them. Rules 7 stop at 513.

## Rules 8

Rules 5 and 6 are gone, and `isVersion8` marks each difference from rules 7. The store's files are as they were. The times below come from a throwaway loop over `Apply`, with plans, on 4 cores of a crowded machine:
500 rounds of 200 writes, three turns of each kind. The gate was not run.

| The serial stage, µs a write | Without | With |
|---|---|---|
| A `Rename`, under rules 7 and 8 | 2.51, 2.11, 2.61 | 2.68, 2.83, 2.33 |
| A `Nonce` in a session, whose `Unanswered` frees one record | 0.90, 0.96, 0.91 | 1.96, 2.02, 1.96 |

**Freeing** changes three records where a write changed one, which is presumably most of its microsecond. It is done as a write is emitted, and the two rows about retry units moved there too.
An earlier write's freeing can only make a later one stale, so that one is admitted again, and no run is cut. Cutting at a session's second write was the alternative, and would give a busy client runs of one.

The lowest IDs come from a **ledger**: a session's IDs and units in falling order, made by one scan when it first sends `Unanswered`. Two other ways were weighed and not built. Probing the slots from the floor on misses
the records that a raised floor has left behind, and costs 1,024 lookups for sparse IDs. An index for every session would cost the clients that never free. A new ID moves the lines below it, which is at most 16 KB, for a client that frees nothing.

**Arrivals** are put without reading their slot, and their count once a round. Their table is pinned, so `Moves` never waits for the disk. **A reach** is counted once, when its write is checked, and keeps its ways for the effects.
A plan counts it too, without notes, as it does a spread. A plan cannot know a purge's allowance, so it reads for the one that the gauges show, and only loads the pages for the greatest.

## Leads

RN2 cost this variant its seat. **The wrong guess** was that links at the far end broke the gaps. They held, and a `SetAttr` in place of the `Link` passed as many keys. The fault was in the constants.
A scan passed 21 keys before it looked for a gap, and left a new one only after 128, so every call passed over 100. A key was priced at 4 changes of the history, and with names of 200 bytes took about 0.6 µs.

A scan now finds a gap by the hash of its start, before it reads anything, and renews that **lead** whenever it has passed a key. A key is priced at 32 changes. The ring remains for gaps in the middle of a scan.
A lead lapses once the history has dropped the change at which its keys were last met. Otherwise one whose keys the store has long forgotten would be checked against every change for ever.

| | Before | After |
|---|---|---|
| 50,000 pairs of `Unlink` and `Link` by number, 250 a round, a checkpoint every 10 and 100 rounds: keys passed by the serial stage | 5.2 million, both | 54,990 and 50,740 |
| Its seconds | 3.8, 5.9 | 1.1, 1.3 |
| Its longest round, ms | 43, 98 | 14, 12 |
| The longest plan, ms | 61, 224 | 17, 20 |
| 50 counts of a reach of 31 parents, 30 of them behind 100 deleted links: keys passed | 150,000 | at most 3,100 |

Each time is from one run. The new price was not measured apart from the leads. Every scan now pays one hash and one load, which was not measured either.
A list of each busy file's parents, kept by the serial stage, was weighed. It would have helped neither views nor listings.

What is left: the first scan of a fresh row passes it once in each stage. A lead is checked against all changes since its last use, so a count of many parents under load pays that for each of them, up to the price of passing their keys.

## The disk: kept checkpoints as the log, and supplements

Issue 59 asks a copy to write 90 bytes an operation on `ingest` and 230 on `sweep`. Short runs of a cell had shown 342 and 825. **Both aims are missed.** With 7 GiB a copy writes a quarter of what it did,
and with 2 GiB under half. This section replaces what is said above of the journal, of a lap's pace and of replaying.

The gate's checkpoints were recorded at a tenth of the scale: 1 and 1.2 million files, and 4.4 and 4.6 million operations, which stand for about 375 s of the rated load and not the ten minutes asked for.
They were fed to a standby whose memory and fixed bounds were a tenth too, and which finished all due work after each. The figures are bytes an operation, counted as they were written, from one run each.
The checkpoints held 139 and 211 bytes an operation. Nothing left the trash, so the stores grew about threefold, and **the last sixth of a run is worse than its mean**.

| Mean (last sixth) | `ingest`, 7 GiB | 2 GiB | `sweep`, 7 GiB | 2 GiB |
|---|---|---|---|---|
| Before | 672 (857) | 708 (890) | 1,544 (2,038) | 1,611 (2,091) |
| Passes, and a lap that follows memory | 189 (206) | 404 (568) | 443 (587) | 1,029 (1,370) |
| Supplements too | 177 (175) | 334 (453) | 391 (474) | 702 (805) |
| S2 in the journal too | 170 (159) | 327 (478) | 382 (483) | 703 (850) |
| Of that, the journal: before; now | 189; 80 | 188; 71 | 310; 145 | 314; 126 |
| Now, in the first sixth | 101 | 140 | 185 | 427 |

With 700 MiB, which stands for a store twenty times its deltas, `ingest` went from 1,158 (1,491) to 553 (650).

**The wrong guess** was that the journal was most of the trouble. It is in a run of a minute. Later the lap wrote three to four times as much, since it came every 170 MB whatever the memory.

### The roofline

Of `ingest`'s 139 bytes, 100 outlive a pass, and of `sweep`'s 211, 176. They are mostly names and digests, which S2 brings to 0.79 and 0.81. Writing each once therefore costs 80 and 145,
and merging each once as much again. So this design cannot go below about 160 and 290 once it merges. It was hoped that retry records would die in memory, but four fifths outlive a pass, and they are 38 of the 100.

### Passes

A change waits in its delta with a **stamp**. Every 15 s or 160 MB a **pass** begins, and journals at an even pace the changes of the period before that are still there. Its end moves the oldest mark. `Apply` writes nothing.

A page can now hold a value that no journal has, so replaying an older frame over it would lose that value. Each frame therefore names the end of the log of pages, and is replayed only over pages before that place.
For the same reason `Open` writes no page, and no file number is used twice. `TestReplayTellsWhichIsNewerOfAPageAndAFrame` has the case.
Until the switch to rules 8 the store is **eager**: it journals every checkpoint in the old format, though in the background too.

The lap no longer starts and stops. It rests while the deltas and the journals are under half of their bounds, which are a quarter and a third of `MemoryBytes`, and quickens as they fill.
Each journal goes when the lap has been round once since it was closed, so they hold one lap where they held two.

### Supplements

With a store six times its deltas, a lap wrote 4 KB for a handful of changes. It now writes only a **supplement** with all that the page lacks, until that has reached half the page or the root of four times the page times the delta.
A filter tells a lookup whether to read it. The price is a second read for a scan of such a page, and for a lookup of a key in the supplement. That was not measured.

Half as many bytes were hoped for, and the pages' fell by a sixth and a third. Dead supplements lie among live pages, so the cleaner moves as much as before: it is a third of the pages' bytes with 2 GiB, and 42% with 700 MiB.
Separate segments for supplements should mend that, but the replay and the catalogue rest on one order of all that was written. That was not built.

### Opening

The journals are now 1.8 GB at most with 7 GiB, for 0.55. Opening the store of a tenth took 1.9 to 3.0 s of processor time, for 0.8 to 1.0, on a machine with three times as much work as cores. **Opening at full scale was not timed.**
The replay is shared among the cores by pages, where it was by tables, and the journals are bounded by 768 MiB for each of up to four cores. `Apply` uses several cores too, until the host first pauses after `Open`. Neither gain was measured by itself.

### What was tried and left

| Trial | Result |
|---|---|
| Bearing replaced pages up to `MemoryBytes`, for a quarter of it | `sweep` with 2 GiB wrote 640 for 703, and took 17% more disk. |
| That, journals up to half of `MemoryBytes`, and a lap that rests until 0.65 | 619, with a fifth more to replay. |
| zstd at its fastest, for S2 | 0.72 for 0.79 to 0.81, in four times the processor time. |

### The processor

A standby's processor time in those runs fell from 7.7 to 5.9 µs an operation on `ingest` with 7 GiB, and from 12.7 to 6.8 on `sweep`. The machine was overloaded, and the newer figures include the counting by table.
All of the gain is in the background. `Apply` took 3.8 to 4.2 for 3.4, since larger deltas cost more to copy. Issue 60's 1.5 µs is missed.

Plans, reads and the serial stage are unchanged. In a profile of the gate on `rearrange`, plans were 51% of the machine's time, listings 27% and the serial stage 13%. Prefetching was 14%, and no other function's own time above 4%.

## The audit log

A write's events are appended to one buffer once nothing can refuse it, so none is taken back, and no run is cut for them. Pages are an ordinary table on disk, and the audit record is pinned. The store's files are as they were.

The figures here and in the next section are from the gate on a million files, with its heap on huge pages as an executor's is. Old and new ran side by side for 20 s on 4 cores,
at 50,000 operations a second, or 30,000 for `rearrange`. Microseconds include the generator. The serial share reads high, since the cores are shared. Nothing was measured in a cell.
The gate cannot turn the log on, so a throwaway build started with opens recorded, withheld nothing and trimmed nothing.

| | µs an operation: off | On | Serial share: off | On |
|---|---|---|---|---|
| `ingest` | 26.7, 26.5 | 27.6, 27.8 | 0.38, 0.39 | 0.44, 0.45 |
| `rearrange` | 44.2 | 45.9 | 0.42 | 0.52 |

## A cache that borrows, and fewer lookups

The aim was a third less processor time. **That is missed**: the variant takes 6 to 11% less where the store is larger than the cache was, and about the same otherwise.

Counting showed what 600,000 operations of `rearrange` cost. Plans made 1.2 million rehearsals and asked for 2.1 million records, of which 700,000 were absent. Of 660,000 paths, 180,000 had a route.
Listings passed 6 million entries. The serial stage went to the store 365,000 times to learn that a directory is no volume. Reads of the disk were the one large item, a tenth of the variant's time even from the page cache.

**The cache of ordinary pages had a 32nd of the memory**, while the deltas and the directories had a third between them and seldom used half of it. It now borrows half of what those leave, and settles that at every checkpoint.
So it has up to a fifth of the memory, and the sum of the shares is bounded as before. These runs had 768 MiB, which is to their store as 7 GiB is to 9 million files. Times are seconds in the profile, from one pair each.

| | The variant: before | After | Of that, reading pages: before | After | µs an operation: before | After |
|---|---|---|---|---|---|---|
| `leases` | 14.2 | 12.6 | 1.66 | 0.49 | 25.9 | 24.2 |
| `ingest` | 19.0 | 17.8 | 1.52 | 0.88 | 31.6 | 30.5 |
| `rearrange` | 17.6 | 16.5 | 1.96 | 1.06 | 49.9 | 47.8 |

A fixed ninth of the memory had given 12.9 s for 14.3 on `leases`, and 16.2 for 17.3 on `ingest`. The price is a larger heap in a seat, which leaves less to the page cache. That was not measured under a limit on both.

Two small changes ran together, with 4 GiB, in one pair of `ingest` and two of `rearrange`. The longer routes and the prefetch below were in that build too. Each of the two shows in a function of its own, and neither in the total.

| Change | Measure | Before | After |
|---|---|---|---|
| The serial stage remembers which directories are no volume | seconds in `hasAccount` | 0.24, 0.14, 0.20 | 0.01, 0.01, 0.02 |
| | the serial share | 0.465, 0.491, 0.539 | 0.447, 0.470, 0.517 |
| A plan asks for no directory where an `Unlink` or a `Rename`'s source will probably find a file | seconds in `askStore` | 1.98, 1.46, 1.33 | 1.70, 1.17, 1.03 |

### What gained nothing

These are d24372c8, which the next commit takes back. The figures are for `rearrange`.

| Trial | µs an operation: without | With | |
|---|---|---|---|
| Routes for paths of 2 KiB, for 1 | 45.6, 48.5, 48.5 | 45.7, 48.7, 49.1 | Scouts took 0.1 to 0.3 s less, and answering 0.2 to 0.5 more. |
| That, and a route's trail checked by its stripes | 44.7, 45.2, 43.5 | 43.9, 45.3, 43.6 | **The wrong guess** was that loading each directory again had eaten the gain. |
| A scan prefetches its page's delta | 45.9, 47.4 | 45.7, 47.2 | |

Not tried, at an estimated 2% each: leaving out a pass that only confirms absences, and filing no births for the tables that nobody is scanning. A listing still costs about 60 µs, and a fifth of the variant's time on `rearrange`.

## Without rules 7

The store is always lazy. One that was left eager is still read, and its next manifest has the newer format. `store/testdata/eager` was written by the last commit that could.
A new segment now says that it includes every journal before it, so the log no longer follows the journal's end.

## At size

`BenchmarkAtSize` fills a store alone, with 256 MiB or 20 bytes a file, on two cores of a very crowded machine and in a file system in memory. Each figure is from one run, and only the counts and sizes are steady.
Memory is the live heap in MiB. The resync has pieces of 500 files in any order, and a flush after every four. The absence has checkpoints of 20,000 new files with no pause. Opening follows a `Close`, so it replays nothing.

| Million files | After | Files: before; now | Heap: most; at rest | Opening: seconds; most; at rest |
|---|---|---|---|---|
| 1 | an import | 23; 22 | 33; 22 | 0.3; 8; 6 |
| | a resync | **502**; 95 | 9; 7 | 0.3; 25; 6 |
| | an absence | 42; 27 | 82; 17 | 0.1; 12; 6 |
| 10 | an import | 86; 86 | 52; 42 | 0.6; 51; 24 |
| | a resync | **5,003**; 85 | 33; 28 | 2.8; 45; 25 |
| | an absence | 119; 86 | 99; 32 | 1.3; 51; 24 |
| | changes to a quarter of the files | 96; 84 | 141; 131 | 0.4; 74; 28 |
| 100 | an import | 157 | 262; 229 | 2.0; 428; 207 |
| | an absence | 185 | 354; 226 | 2.2; 422; 206 |

Those times are at idle priority. With cores of its own, the earlier commit opened 10 million files in 0.2 s.
The index takes 2.2 bytes a file, and `Open` needs twice that, or three times after scattered changes, since it holds the tables of contents beside the index. By proportion, 2 billion files in one store take 4.4 GB and need 9 to 15 GB to open, which is within the 20 bytes a file that were given.

Two things would not have reached 200 GB: [one page's delta](bugs/VAR4-pagelog-kept-its-buffers.md) and [the number of segments](bugs/VAR4b-pagelog-never-joined-small-segments.md).
Rewriting a large delta in pieces was weighed against making `Apply` wait. A page must have all of a frame's changes or none, so every piece would have had to be installed at once, and that was not built.

`BenchmarkFirstListing` lists a directory whose files have just been removed. The time follows the removals since the last checkpoint, and not their whole number. The second listing took under 0.03 ms.

| Removed | A checkpoint after every 30,000 | After every 300,000 |
|---|---|---|
| 300,000 | 5.8 ms | 131 ms |
| 3 million | 7.9 ms | 104 ms |

While the disk stalls, the deletions that wait in deltas come on top of that, up to a quarter of the memory. That was not measured.
