# The bbolt variant

All numbers come from a shared, busy 32-core machine, one run each. The load average is given
with them, because it moved from 7 to over 200 while they were taken. Use them for proportions.
The sections are in the order of the work, and the later ones replace parts of the earlier.

## The store: runs in files that are written once

The measurements made before the design gave bbolt 28,000 scattered writes a second, at 5,500 bytes
of disk each. `ingest` changes about 100,000 records a second, so a row for each record was not
tried. Nor was a mutable tree of packed blocks: scattered writes still dirty a page each, every
lookup needs a read transaction, and a growing file remaps under its readers.

Instead, sorted records are packed into segments of 512 KiB, each with a Bloom filter, an index and
checksums. A segment is a bucket in a bbolt file of 32 MiB, which is committed 1 MiB at a time and
never written again. Runs of similar size merge four at a time. A manifest, also in bbolt, names the
runs and holds the store's one mark. The short-lived tables stay in memory and are written whole at
each flush: about every 10 seconds, or after about 64 MiB of other changes.

The first sketch gave the short-lived tables a mark of their own. It was dropped on paper: a second
crash during recovery could leave old values above new ones, under a mark that said otherwise.

With 10 million files (load 7 to 15): 108 bytes of disk a file, `Open` in 23 ms, `Scan` at 6.4
million files a second, and `Load` at 3.0 million, writing 1.3 bytes for each byte that stayed.

## The machine: waiting for memory is the cost

The first version walked each path through a sharded cache (a lock, a bucket, then an item in a
ring). The guess was 100 ns a lookup and 3 µs a write. It took 12 to 24 µs a write, and a third of
the time under the mixes was in two loads of the cache. A small test explained it:

| Random loads over | one after another | the same, huge pages | independent of each other |
|---|---|---|---|
| 8 MiB | 258 ns | 174 ns | 17 ns |
| 512 MiB | 651 ns | 370 ns | 38 ns |

So the second version has fewer dependent loads, and overlaps the rest:

- A cached item lies inside its set, which readers copy without a lock: one wait instead of three.
- Routes remember where a directory's path leads: three lookups for a `Stat` instead of about fourteen.
- `Prefetch` and `List` look records up in lockstep batches. `Apply` warms sessions and leases so.
- Indexes that need no order and that every write uses are hash maps: sessions by number, counts by
  inode, and the overlay's inodes. Sessions, leases, handles and the overlay's names are in ordered
  trees. With trees alone, finding the session took 1.4 µs of a write.

These were made together, so their shares are not known. A throwaway driver, with 10 million files,
40,000 sessions, rough copies of the three mixes, and `Prefetch` on another goroutine, gave in µs:

| | First version (load 7 to 15) | Second (load 120 to 260) |
|---|---|---|
| fill: a write | 12.2 | 6.2 |
| browse: a write, a read, a prefetch | 23.6, 19.0, 38.1 | 11.3, 6.1, 16.0 |
| ingest | 23.2, 15.8, 28.0 | 12.3, 5.9, 13.8 |
| leases (a write includes a decision) | 21.4, 13.9, 25.2 | 12.7, 6.5, 15.4 |
| `Start`, over 400,000 live records | 89 to 118 ms | 204 to 244 ms |

The shared benchmark, with 2 million files (load 32 to 120), gave 4.5 to 7.7 µs a write, 2.1 to
3.6 µs a read, 2.1 to 3.0 µs a prefetch, and `Start` in 121 ms. The aim of 3 µs a write is not met.

## Memory: in step with the state, and bounded

Huge pages are slow to get: touching 512 MiB took 1.3 s, against 0.27 s for small pages. At first
the store touched all its caches when it opened. A machine started meanwhile met those faults (the
fill's worst round was 0.2 to 0.4 s), and on small machines healthy executors were ejected as late.
Now the caches start at 2 MiB. The store touches more as the namespace grows, and the machine moves
to the larger caches only once they are ready, by raising a version floor. An idle store's test
process has 5.5 MB, and the fill's worst round is 23 to 66 ms.

With 100 million files, a process showed 12 GB: every touched page of bbolt's mappings counts.
Giving pages back on a timer was dropped on paper, because the kernel maps 64 KiB at each fault.
Now the mapping tells where a segment lies, and its blocks are read with `pread`, with read-ahead
off. A batch first tries each block without waiting, so the disk works on all its misses at once.
Indexes are copied to the heap, up to a sixth of `MemoryBytes`. Larger blocks, and no filter for
inodes without gaps, bring them to 2.9 bytes a file.

20 million files (2.0 GB) under a `MemoryBytes` of 429 MB, which is the ratio of 100 million to
2 GiB, peaked at 389 MB, of which 5 MB were files. Four threads made 528,000 random lookups a second,
and 37,000 once the files were dropped from the kernel's cache, reading 6.4 KB of disk for each.

The price was higher than guessed: the system call became a third of `Prefetch`, and `ingest` took
up to a tenth more processor time in all. So a store no larger than `MemoryBytes` still looks up its
newest inodes in the mapping, up to a fifth of `MemoryBytes`. In a run side by side, that took 9%,
7% and 20% off `Prefetch` for `browse`, `ingest` and `leases`. The caches and this share are both
taken off the collector's limit.

## Shortening the serial path

In a profile of an active under `leases`, `Apply` took 3.0 s of 8: 0.8 s in the tree of leases,
0.5 s in maps, and 0.5 s resolving paths that `Prefetch` had just resolved. Under `browse`, each
page was built twice, which was 40% of the process.

- `Prefetch` leaves each call a hint. Two stamps and a counter tell whether it still holds.
- Pages are cached whole. A change to a large directory spoils only the pages whose range it is in.
- Leases and sessions are in trees whose leaves have a place for each number, and a lease lies in
  its timer's slot. Counts by inode are in a table that can be touched ahead.
- Cold routes are found in lockstep, a search in a segment starts from signposts, and the heap has
  eight children to an item. These three were not measured apart, and `Fired` hardly moved.

The shared benchmark with 10 million files, eight seconds of each mix, three cores each, in µs.
"Before" and "after" ran side by side (load 30 to 60). The last column is a later run (load 45),
beside which the code of "after" ran up to a quarter faster than it does here.

| A write, a read, a prefetch | Before | After | With mapped inodes |
|---|---|---|---|
| `leases` | 7.8, 4.0, 6.2 | 3.4, 0.75, 7.0 | 2.9, 0.65, 5.5 |
| `browse` | 5.7, 3.4, 8.2 | 4.9, 0.77, 9.3 | 3.8, 0.57, 6.8 |
| `ingest` | 6.5, 3.3, 7.2 | 6.3, 1.4, 9.1 | 5.9, 1.3, 8.1 |
| `Start` | 169 ms | 126 ms | 122 ms |
| Peak resident memory, with the benchmark's own | 2.50 GB | 1.54 GB | 2.00 GB |

So the serial time of `leases` and `browse` fell by more than half, but the total by a third at
most. What remains is `Prefetch` missing the cache, which a run this short does a great deal.

## No cache on the serial path, and no system call for a cold file

In a whole cell under `ingest`, the serial thread was saturated, and `Prefetch` took 11 to 17 µs a
call. The profiles showed why:

- Every change was written to a B-tree, a filter and the cache: a third of `Apply`.
- `Prefetch` could not read the overlay, so whatever had just changed was found again in `Apply`, and
  pages were built again in `Read`. Any `Rmdir` voided every hint on its way.
- A third of `Prefetch` was system calls. Reading the sandbox's list showed that it refused `preadv2`,
  so each read of a block was three calls. The benchmark, which is not confined, had hidden that.
- Lists were 40 to 60% of `Prefetch`, and checked 1,280 bytes for each inode of 60.

What replaced that:

- The overlay is a log with a hash table, which anybody reads without a lock. A directory's changes are
  chained, and sorted by whoever lists it. A hint holds every record and route that its call will read.
- Up to 55% of `MemoryBytes` is the indexes and bbolt's mapping, which at 10 million files is nearly the
  whole store. That share gives way if the heap grows. The cache holds only what a key has in a file that
  is not mapped. That never changes, so `Apply` does not write to it.
- Inodes have blocks of two, found by interpolation. Indexes take 8 bytes for each such block.
- A table says which batch last changed each key, so a lookup skips the young runs.
- A route's key is a 128-bit SipHash of its path, which halved its set.
- Warming is a prefetch instruction, where it was a load.

Keeping a copy of each inode beside its entry would make a `List` sequential. It was dropped on paper:
a resync delivers all entries before any inode, and the disk would be near 170 bytes a file.

The shared benchmark, 10 million files, side by side on two cores each (load 31 to 37), in µs:

| A write, a read, a prefetch | Before | After |
|---|---|---|
| `browse` | 5.1, 0.80, 9.0 | 2.4, 0.43, 5.9 |
| `ingest` | 8.1, 1.9, 10.4 | 2.6, 0.53, 6.1 |
| `leases` | 4.1, 0.88, 7.6 | 1.8, 0.33, 4.0 |
| fill: a write | 3.7 | 1.5 |
| `Start`, and half a second of `leases` after it | 167 ms, 1,271 ms | 127 ms, 655 ms |

The noise is as large as some of these gains: in that run the benchmark's own code was also a third
faster on the right. Two pairs before the last step in the table below gave 2.9 and 3.1 µs a write
under `ingest` against 7.1 and 6.5, but took only 12 to 22% off its `Prefetch`, and nothing off that of
`browse`. The gain that the cell should see beyond this, from the refused call, was not measured.

A throwaway driver, with the lab's shape of tree and its hot directories, gave 4.5 to 7.8 µs a prefetch
under `browse` and `ingest`, and up to 9 in the first second after `Open`. Late in 45 seconds of
`ingest`, with the store past its mapped share, it gave 9 to 10, and the process peaked at 1.88 GiB.
Changes to uniformly drawn files took 5.5 µs and 1.9 in `Apply`. With an eighth of the memory, the ratio
of 80 million files, they took 12 and 2.5: `pread` is then nearly half of `Prefetch`.
The disk has 109 bytes a file once merges rest. `Scan` gives 4.5 million files a second, and `Load` takes 2.1.

| Tried after that | Result | |
|---|---|---|
| Prefetching into the second level of cache, not the first | 14 to 21% off `Prefetch` and 17 to 27% off `Apply`, in four pairs | kept |
| Collapsing the files into huge pages | 13% off `Prefetch` in one pair, for about 1 ms a MiB in every copy | dropped: it may have the kernel move others' pages |
| Places of their own for first pages | 91,469 pages built, against 91,985 | dropped |
| Warming less of a segment before its filter | nothing beyond the noise | dropped |

## Quiet on the disk, and no stalls

Flushes and merges write at 32 MiB/s, and faster only while somebody waits or runs pile up. A file
that is no longer needed is cut down by 4 MiB about every 40 ms. The effect on others' syncs was not
measured: the disk was never quiet enough.

After 199,900 of a directory's 200,000 files were removed, a `List` took 37 ms, and would have done so
until a full merge. Now the first leaves a clearing, and the next took 64 µs. 40,000 sessions with
200,000 leases and as many inherited handles ended in 0.75 s, over ten rounds. Closing a handle that the
machine opened itself no longer reads its inode.

Old versions of inodes now cause a full merge once they are a third of the store. The first estimate
counted only segments that lay wholly among older numbers, and the churn test reached 301 bytes a file.
Counting those that straddle, ten laps of each of three kinds of churn stayed between 95 and 171.

Five checks were broken on purpose. Two went unnoticed, and have tests now: a clearing that a merge
overtakes, and an orphan that is opened again after `Start`.

## Smaller steps, and fewer large merges

Measurements of a whole cell showed that its disk works serially: about 1 ms for each MiB freed and
0.8 ms for each written, while every journal's sync waits. The store's folder held 153 to 177 bytes
a file there.

- A file is now cut down by 1 MiB about every 20 ms. Its last piece, which used to go at once with the
  next file's first, is a step like the others. Beyond 48 waiting files the pauses shrink in proportion.
- A commit ends before it would pass 1 MiB, not after, and has one sync instead of two. Under `strace`,
  a fill and a `Load` of 500,000 files wrote at most 948 KiB between syncs, against 1,176.
- An urgent run is written at no more than 256 MiB/s, where it had no limit. `Load` of a million files
  took 1.36 and 1.46 million a second, against 1.62 and 1.65 (load 32).

Ten million files are about sixteen flushes, so with merges of four a fill tended to end by rewriting
the whole store. A simulation of the sizes alone, with 200 seeds, gave the bytes written for each that
stays, and in brackets the runs left:

| Runs in a merge | 1,050 MiB | 1,500 | 2,200 | 8,600 |
|---|---|---|---|---|
| 4 | 2.6 (3.0) | 2.6 (4.1) | 2.9 (3.9) | 3.7 (5.7) |
| 6 | 1.8 (5.6) | 1.9 (6.5) | 2.0 (7.7) | 2.8 (8.7) |
| 4, but 6 if larger than a flush | 1.9 (5.0) | 2.2 (5.7) | 2.7 (4.5) | 3.0 (8.3) |
| 4, but 8 if larger than a flush (kept) | 1.9 (5.0) | 1.9 (6.9) | 2.8 (3.4) | 2.9 (8.2) |

So the large merge is rarer, not gone: it now comes near 20 million files. The shared benchmark at a
quarter of the scale (2.7 million files, 512 MiB), in three pairs (load 30 to 33), once merges had ended:

| | Merges of 4 | Of 4, then 8 |
|---|---|---|
| MB written by the fill | 853, 553, 846 | 522, 540, 589 |
| Runs left | 2, 5, 3 | 7, 6, 5 |
| Bytes a file, with files not yet removed | 207, 137, 206 | 124, 122, 108 |
| A prefetch under `browse`, in µs | 5.9, 5.1, 4.4 | 6.1, 5.3, 4.8 |
| Under `ingest` | 4.9, 6.8, 5.7 | 7.0, 6.9, 6.5 |
| Under `leases` | not run, 6.3, 5.6 | not run, 6.8, 5.0 |

The first pair's mixes did not run at the same time, and its `Apply` differed almost as much. In the other
two, the extra runs cost `Prefetch` from nothing to 15%. The effect on others' syncs was again not measured.

A newly promoted active had jobs of 25 to 35 ms. The guess was faults in bbolt's mapping, which a standby
never touches, to be cured by touching it after `Start`. But at that same scale, half a second of `leases`
after `Start` spent 454 to 599 ms in `Prefetch` with the mapping's pages dropped, and 445 to 528 without,
and no round's `Apply` reached 5 ms. So nothing was changed, and the cause is not known.

## Version 2 of the rules, and foreign formats

Only writes ask which rules are in force. A state that version 1 wrote has one parent for each inode and
no locks, so the reads of version 2 give the old answers on it. `Prefetch`, and a machine that has yet to
apply a round, therefore need not know the rules. The parents record is an ordinary record to the hints
and the overlay, and is looked up only for an inode with several links.

A lock is a lease whose space fits in the padding of its timer's slot. Its range is in a list for its
inode, ascending by number, so the first conflict found is the one to report. `MaxLocks` bounds the
list, which is why no interval tree was tried. None of this was timed.

A format is foreign only if a checksum vouches for its marker: the manifest's version, or the magic number
and version in either meta page of a bbolt file. bbolt's own error would not do. It compares the version
before the checksum, so damage looks like another version, and it says nothing if just one page differs.
A later format must keep the manifest's file, key, leading version and checksum to be recognised.

## Version 3 of the rules

A list of parents is decoded into an order of directories and a map of their counts, only for an inode
that has or is getting several links, and is never cached. Reads still need not know the rules: a parents
record shows its version by its first byte, a list of version 2 is too short to meet the bound on visits,
and no earlier event has an empty text in its path. None of this was timed.

## Known limits

- A merge removes its inputs only when it ends, so it needs room for a second copy of them. Just after
  a merge of the whole store, the benchmark saw up to 207 bytes a file.
- A `List` still steps over the deletions that are in the overlay, which is about half a second of them.
- Beyond twice `MemoryBytes` nothing is mapped, and a cold lookup is a system call.
- By calculation, the oldest indexes do not stay in memory beyond about 140 million files at 2 GiB, and
  each lookup in their segments then reads the index again.
- This layout was tried beyond 10 million files only to scale, as above. Real power cuts were not tried.

## Disagreements

None. The conformance cases and the seeded comparison with the model passed on their first run.
