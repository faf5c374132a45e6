# The SQLite variant

Every figure here is from a shared 32-core virtual machine whose load average was between 10 and 190.
The load is given where it matters. Use the figures for proportions: none is from a quiet machine.

## The store: rows that never change

Earlier measurements gave SQLite 23,000 scattered writes a second at 7,700 bytes each, and loads of under
300,000 rows a second. `ingest` needs 100,000 writes, and a resync two million records.

Two layouts were rejected on paper and never built. Packed blocks updated in place still rewrite a page
for each scattered change. Appended blocks in one database in WAL mode are written twice, and each read
takes a lock. So each run of packed blocks is a database of its own, written once with no journal, opened
as immutable, and read through a blob handle. One row of a catalog names the runs and their checkpoint.
Runs are merged by shelf, a range of at most 32 MiB, so that no merge is long.

| Measure | Result |
|---|---|
| Disk, 10 million files in 400,000 directories | 1,017 MB in 45 files: 102 bytes a file |
| Open of that store | 12 to 35 ms |
| Scan and Load, 1 million files, load 85 | 3.4 and 1.1 million files a second |
| Scattered changes through `Apply`, 10 million records, a burst of 4 s, load 11 | 1.5 million a second |
| Written to disk by an `ingest`-like mix, 3 million calls on 10 million files | 260 MB |

That last run was too short to include the merges of a steady state.

The first rule for merging counted a deletion as 48 bytes. A test that deleted everything left 15 runs
behind, because its records were larger. Runs now count their puts and deletions.

## SQLite's page cache was a lock shared by all reads

A profile showed a third of all time in the descent of SQLite's tree, and only a third of that in the
read itself. This build keeps every connection's pages under one mutex. The driver's hook for replacing
the cache takes a shared lock too, so `pagecache.go` is installed directly. Random gets of 10 million
inodes, load 105, two runs of each:

| CPU time a get | SQLite's cache | Ours |
|---|---|---|
| One goroutine | 8.5 to 9.9 µs | 5.9 to 7.2 µs |
| Four goroutines | 23 to 24 µs | 11 µs |

The first version also replaced the cache's initializer. The race detector then found two writers on a
statistics counter, which that initializer's lock guards. Memory mapping was not tried: an earlier measurement
suspected it of 860 uncached gets a second.

## The machine: the cost is misses in memory

The guess was 100 ns for a lookup in the cache, and so under 2 µs for a path. With 10 million files, at
load 11, a write took 16 µs and so did a read. Over a third of all time was in the cache's `get`, waiting for
its lock's line, its index and its item, a dozen times for each path. What was done, in order:

1. The cache moved to one mapping in huge pages, with addresses that need no table of sheets.
2. Shortcuts replace the walk to a directory by one lookup. They and the cached pages of listings are
   checked on use against a log of when inodes changed. One epoch for all of them was rejected: `browse`
   renames 24 directories a second.
3. Prefetch leaves whole resolutions (findings), and `Apply` first touches a round's sessions and leases
   in short loops, whose misses overlap.
4. Unstored names are dropped a generation at a time. Removing them one by one was 12% of `Apply`, and
   adding them, with an allocation each, 17%.

The load rose tenfold meanwhile, so the steps could not be measured apart. Before and after, on 10 million
files with Prefetch on other cores, by a throwaway driver. A write includes its share of the decisions.

| | Before, load 11 | After, load 85 to 100 |
|---|---|---|
| `leases`: write, read | 16 µs, 15 µs | 11 µs, 5.7 µs |
| `ingest`: write, read | 16 µs, 15 µs | 9.2 µs, 4.3 µs |
| `browse`: read | 16 µs | 4.9 µs |
| Calls a second, of 120,000 offered | 60,000 to 62,000 | 103,000 to 119,000, on 3.4 to 5.1 cores |

`BenchmarkVariant`, on 1 million files at load 85, gives 4.2 to 6.0 µs a write, 2.6 to 3.8 µs a read and
3.6 to 8.2 µs to prefetch a call. The aim of 3 µs a write is not met.

## Start

In one goroutine, 293,000 leases took 445 ms. With one goroutine for each table to be filled, 400,000
records took 260 to 380 ms, most of it in two maps. Decoding once and filling each map in three parts
took 153 ms, beside 376 ms for the version before, at load 75.

## A second pass: a cell on one machine

With the whole cell on one machine the serial path was saturated, and a promoted standby caught up far too
slowly. In profiles of an active at 120,000 calls a second (these are from a quiet machine), 36 to 39% of all
time went to lookups in the store, 13 to 17% to the cache's `get`, and 11% in `browse` to `Read`. In order:

1. **A cache of blocks in the store**, a third of `MemoryBytes`, paid for by the caches of records and pages.
   Blocks enter it as they are written and after `Open`, so a standby is warm. Blocks gained restarts, and
   fences are searched as numbers.
2. **Findings by the call's address** replace their cache. A small log in front of the log of touches answers
   for the last few rounds. Pages are checked where they lie, and patched from the unstored names instead of
   being scanned again. Sessions and leases moved to maps whose cells can be prefetched.
3. **Prefetch resolves 48 paths a step at a time**, with the processor's prefetch instruction ahead of each
   step. A shortcut extends its parent's, and the timers of a millisecond are an array, not a list.

`BenchmarkVariant` on 3 million files, one run each, in µs. The load fell from 120 to 12 meanwhile, which
flatters the later columns.

| | Before | Step 1 | Step 2 | Step 3 |
|---|---|---|---|---|
| `leases`: prefetch, write, read | 9.1, 6.1, 3.2 | 8.6, 7.3, 3.6 | 6.9, 4.1, 0.6 | 3.7, 2.8, 0.4 |
| `browse`: prefetch, write, read | 12.6, 5.6, 3.4 | 10.0, 5.5, 2.8 | 7.3, 3.2, 0.4 | 4.7, 2.9, 0.3 |
| Catching up on half a second, ms | 2,230 | 1,120 | 810 | 550 |

The guess was that step 1 would halve the cost of prefetching. It saved a fifth at best: without SQLite, a
lookup was still a chain of about ten misses in memory. Only step 3 made them overlap.

On 10 million files, the two versions running side by side at load 20 to 30. Prefetch and catching up are on
one goroutine here. A later run of the new version alone was up to 40% slower, so the noise is that large.

| | Before | After |
|---|---|---|
| `leases`: prefetch, write, read, µs | 22.0, 8.2, 4.7 | 12.2, 3.9, 0.65 |
| `browse` | 23.3, 5.4, 2.9 | 11.1, 3.8, 0.47 |
| `ingest` | 27.5, 6.7, 4.1 | 14.2, 4.3, 0.70 |
| `Store.Apply` under `leases`, ms | 16.6 | 9.9 |
| Start, and catching up on half a second, ms | 109, 3,480 | 87, 1,230 |
| Fill, files a second | 99,000 | 130,000 |
| Scan and Load, millions of files a second | 5.0, 2.5 | 4.5, 1.8 |
| Disk, bytes a file | 102 | 104 |

That later run peaked at 1.57 GiB resident, of 2 GiB, with the benchmark's own data. Its longest rounds were
1 to 7 ms in the mixes and 64 ms in the fill; the cause of the long ones was not looked for. The new maps at
first made Start slower, 198 ms against 130. Writing their pages before reading them, and prefetching cells
while filling them, mended that.

The cache holds about two thirds of the blocks of 10 million files, and fetching the rest is still over a third
of prefetching. Three remedies were rejected on paper. Mapped files count as resident, once for each
connection. Reading pages behind SQLite's back would leave little of the engine. Coding each value against
its block's first would, by arithmetic, remove only a third of the misses.

The suite applies a copy of the calls that it prefetched, so it never uses a write's finding. `finding_test.go`
does. Of eight faults planted in findings and pages, seven were caught, and `list_test.go` was added for the last.

## A third pass: make it fit, and look each record up once

In profiles of an active, Prefetch cost 16 to 31 µs a call. A third to a half of it was the inodes of listings. A
quarter to a third was blocks that the cache lacked. And every key was searched for twice, by the scout and then
in earnest, and went through the record cache besides.

1. **Blocks have an index and a pattern.** A tag for each key replaces the restarts, so a lookup reads about 8
   lines of a block and not 16. Inodes leave out what they share with the block's first. The second pass had
   rejected that, for removing only a third of the misses. It takes a file from 104 bytes to 89, and with memory
   moved from the record cache and the drafts, ten million files just fit.
2. **The scout answers.** A record whose inode is untouched since the last checkpoint passes the record cache by,
   and is not copied into it. One sieve stands for the filters of all the drafts.
3. **Missing shortcuts are made a level at a time**, and are keyed by a hash. With 500,000 directories, making
   them one by one had become 46% of Prefetch. `BenchmarkVariant` showed that, and a tree like the lab's did not.
4. **Connections share scratch memory, and their state is expected.** Only a third of a read through SQLite was
   the system call. A cold get among 400 runs, side by side at load 55, medians of 15: 19.3 µs before, 17.5 with
   shared scratch, 14.3 with both. Reading the pages without SQLite was rejected again.
5. **A flush rests** after each megabyte that it syncs or frees, comes every 15 s and not 10, and starts at a
   random time. The effect on the neighbours' syncs was not measured: the disk was too busy to tell.

A throwaway driver made 10 million files in a tree like the lab's, and ran imitations of the workloads on one
thread. These are that thread's CPU times in µs a call, the two versions side by side at load 35.

| | Prefetch, before | After | Apply and Read, before | After |
|---|---|---|---|---|
| `leases` | 11.0 | 3.5 | 2.6 | 1.6 |
| `browse` | 13.4 | 6.0 | 1.7 | 1.3 |
| `ingest` | 11.9 | 5.3 | 3.4 | 2.3 |
| SetAttr, SetXattr and Rename, uniformly | 17.4 | 7.4 | 4.4 | 3.5 |
| The same with 256 MiB, as if of 80 million files (load 50) | 36.4 | 32.5 | 5.0 | 5.0 |

The four runs at 2 GiB wrote 752 MB before and 513 MB after. `BenchmarkVariant` on 10 million files, at load 27,
gives 5.2 to 5.9 µs to prefetch a call (9.6 to 13.2 before, on a quieter machine), Start in 98 ms, and Scan and Load
at 3.4 and 3.0 million files a second.

Load had first fallen from 1.9 to 0.9 million. A flush rested just when the next was filling, and it rewrote the
last shelf on one goroutine each time. Now a resync takes no rests, and what lies beyond the last key starts shelves.

### The ejection after an hour

A seat was ejected as late while the lab read back the tree after an hour of `leases`, and the logs were lost. The
driver made that hour's changes in about a quarter of an hour, with 360 flushes, and then listed 3 million entries
of the largest directories, 256 pages at a time. These runs were not side by side, and came before the change to Load.

| | Before | After |
|---|---|---|
| Listing a fresh tree: Prefetch and Read, µs an entry | 1.2, 0.19 | 0.43, 0.02 |
| The same after the hour | 8.9, 0.54 | 2.3, 0.02 |
| The longest 256 Reads, ms | 132 | 5 |
| `leases` after the hour: Prefetch, µs a call | 23.5 | 17.2 |
| Disk after the hour, with 13.6 million files, MiB | 1,890 | 1,670 |
| Closing 40,000 sessions, µs each | 10 | 7 |
| Emptying a directory of 200,000 from its head: Read, µs a call | 128 | 6 |
| Listing it afterwards, µs | 19,000 | 3 |

So the end of the sessions was not the cause. Listing had become seven times slower, since churn scatters a
directory's inodes over a store that has outgrown the cache. Also, a shard of the page cache held only two of the
longest pages, so many that were prefetched were made again by Read. The read-back goes at the pace of the two
faster seats, so a slower one falls behind for good, and its successor likewise. That fits what was seen, but **the
ejection itself was not reproduced**: no cell was run.

The last two rows are another stall, found on the way. A listing now continues from its older page and not from its
cursor, an empty directory is not read at all, and 2,048 deletions in a row get their shelf merged. Small
neighbouring shelves are joined, without which `TestChurnLevelsOff` fails. Of seven faults planted in the new code
six were caught, and `scout_test.go` was added for the last.

## The collector did not know of the caches

Under a lasting flood of `browse` on 10 million files, an active reached 2,225 MiB resident with a flag of 2,048.
The caches take 1,027 MiB outside the Go heap, and the host lets the heap have nine tenths of the flag besides. So
once queued rounds made the live heap large, its garbage took the process over. Now each region that is mapped comes
off the collector's limit (`allowance.go`), which leaves an active's heap 816 MiB. The block cache keeps its size. A
smaller one was not tried: it would slow every call, and would still not bound the garbage.

A throwaway driver ran `BenchmarkVariant` with the host's settings for the collector, every cache made resident, and
a queue of buffers that it kept replacing, in place of the host's rounds. One run each, side by side on three cores
of a machine at load 70 to 135. **The flood itself was not repeated in a cell.**

| | Live heap, MiB | Peak resident, MiB: before | After | Collections: before | After |
|---|---|---|---|---|---|
| 1 million files, `browse`, 19 s | 476 | 2,222 | 1,855 | 24 | 41 |
| The same with a longer queue | 625 | not run | 1,844 | not run | 78 |
| 10 million files, the fill, `browse` and `leases`, 100 to 110 s | 560 to 610 | 2,484 | 1,904 | 104 | 350 |

In the last row the collector's share of the CPU rose from 1% to 3%, and a call cost 10 to 28% more. In the first
it rose from under 1% to 5%, and the runtime capped it in one early cycle.

## Version 2 of the rules, and foreign formats

Reads need not know the version: version 1 leaves every inode a list of one parent, and no locks. The parents
record is read only for an inode with two links or more, through the cache of records, so no finding or shortcut
can hold a stale list. Prefetch fetches it only to check a start, so a write to such an inode may wait for one lookup.

A lease gained only its space, in a byte that was padding. Putting the range there too would have taken every lease
from 40 bytes to 56. Ranges are in an array for each locked inode, in order of number, and a search for a conflict
reads at most `MaxLocks` of them. None of this was timed.

The catalog's checksum already covered its version, so a sound row of another version is foreign and an altered
number is damage. Open first reads the catalog as immutable, since opening it to write can change it. Two limits remain:

- SQLite's own header has no checksum. A format number above ours and below 10 counts as foreign, so damage that
  yields just such a number is taken for it. That mistake keeps the files, and the opposite one would discard them.
- If a crash left a foreign catalog unreadable in the middle of a commit, SQLite rolls that commit back before
  the version can be seen. Open then refuses the store, but has changed the catalog.

`locks.go` was too much like another variant's, which defeats voting, so it was deleted unread and written again from §12.
Its checks are now tables of data, and two ranges meet if the earlier is longer than the distance between their starts.

## Version 3 of the rules

The parents are rows of a directory, a count and a rank, sorted by directory for searching; the rank gives the
list's order, and the rows are decoded anew for each use, so none can be stale. A start reads the parents record only
once the first parent has failed, and reads still need not know the version, since a list of version 2 cannot use up
`MaxParentVisits` and no earlier event has an empty text below the root. The visit that a check refuses as too deep is
counted, and a count that step 3 brings to 0 leaves the list; none of this was timed.

## Disagreements

None. The cases, the contract tests and the comparison with the model passed at the first run.

## Known limits

- A listing steps over deletions that are not yet merged away. For up to half a minute after most of a very
  large directory is removed, a page that is not cached and starts in the gap costs about 100 ns for each.
- The block cache holds about 10 million files at 2 GiB, and fewer after long churn, when up to a third of the
  store is dead. Each block that it lacks costs about 10 µs, so the aim of 6 µs a call is missed beyond that.
- Each run keeps about 26 bytes a block in memory, and a connection or a few of about 100 KB each. By that
  arithmetic 100 million files fit and 2 billion do not.
- The collector's limit is soft. With more than about 800 MiB live on the heap, at 2 GiB, it would run all the
  time and the process would still grow. SQLite's own allocations come out of the tenth that the host sets aside.
- The caches use `madvise` as Linux has it.
