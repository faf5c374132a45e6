# The Pebble variant

All numbers come from a shared, busy 32-core virtual machine. Its load average was between 5 and 16 for
the first two columns below and above 100 afterwards, so processor time says more than elapsed time.

Two drivers were used. `varianttest.Benchmark` has 1 million files, which fit the cache. A throwaway
driver had 10 million files in 400,000 directories, up to seven names deep, and ran rough copies of the
three workloads from cold caches, with four goroutines prefetching.

The sections are in the order of the work. The third pass replaced the memtable, the compression and
most of the view that the earlier ones describe.

## Two tiers, and no write-ahead log

The host keeps every checkpoint after the oldest mark, so a log in the engine would only write
everything twice. Each batch carries its mark, and the store flushes about every 10 seconds.

Sessions, leases, handles and retry records never enter the LSM tree. They are immutable sorted pages in
memory, and every 10 seconds one table file with all pages replaces the last, in a database of its own.
No alternative was measured.

Durable records keep their own keys and values, in 4 KiB blocks with Snappy, and the bottom level has no
Bloom filter. 10 million files with their directories took 890 MiB after a fill (93 bytes a file) and
836 MiB after a resync (88). Straight after a fill, with compactions still running, it was 1,057 MiB
once, and 101 to 106 bytes a file in the shared benchmark. The fill wrote 3.8 GiB, over four times what it kept.

## The wrong guess: that memory is quick

The first version walked every path component by component through the cache, and used `DB.Get` and Go's
maps. I expected 150 ns a search and 5 µs a `Get`. Under load a search took about 1 µs, and a `Get` about
33 µs (estimated from the profile and the miss rate). A test of random reads over 512 MiB showed why:

| | Each read depends on the last | Independent reads |
|---|---|---|
| 4 KiB pages | 634 ns | 32 ns |
| Huge pages (`MADV_HUGEPAGE`) | 218 ns | 15 ns |

Huge pages were rejected: first touching one took 6 ms on average and 13 ms at worst, which Apply cannot
afford. What remained was to make fewer dependent reads, and to overlap the rest.

| 10 million files, cold | First version | Routes, filter of new names | View, warming |
|---|---|---|---|
| Fill, files a second | 122,000 | 206,000 | not repeated |
| Fill, processor time a file | 53 µs | 22 µs | not repeated |
| Leases, processor time a call | 142 µs | 130 µs | 62 µs |
| Leases, processor time of Apply a write | 27 µs | 16 µs | 9 µs |

The first column ran 1.8 million calls and the others 600,000, so those were colder. Times are the whole
process's, with the driver and the collector.

- **Routes** (`route.go`). One search finds the directory of a path, where there were two for each
  component. One epoch for all routes would not do, since `ingest` removes 120 directories a second. So
  a route lists its directories, and each is checked in a small table.
- **The filter of new names** (`tree.go`). Half the processor time of a fill went into asking Pebble for
  names that did not exist. The filter knows only directories that this machine made, so it does little
  for a freshly promoted one.
- **The view** (`view.go`). Of a `Get`, only a sixth was the read from the file. Most was the block cache,
  which such reads nearly always miss, and the setting up of iterators. Reading Pebble's files with its
  own `sstable` reader, one lasting iterator each, cut the time spent fetching from 43 s to 21 s. Making
  the index of a file one block had not been enough. The price is a dependence on that package, and that a
  file removed by a compaction keeps its space for up to 10 seconds.
- **Warming** (`warm.go`). Apply goes over 32 writes once for each step, reading what the step will need.
  Go's maps do not say where a key would lie, hence `numberMap`.

## Second pass: the serial path and the cold read

With the whole cell on one machine the active's serial path was saturated. Profiles of an active at
120,000 calls a second showed where its time went. Of 18.5 s under `leases`, 7.2 s were reads from the
store, 2.0 s Apply and 1.8 s Read, and 1.3 s of Read were `List`. Under `browse`, `List` was 3.7 s of
Read's 4.5 s, mostly because a directory that had changed was scanned again on the serial path.

Each step was measured with `varianttest.Benchmark`, before and after side by side, three processors
each, at load averages from 17 to over 100. The same binary varied by a quarter from run to run. "Small" is 2 million files with
a fifth of the memory, running `browse` and `leases`.

- **Pages** (`page.go`). Prefetch reads a page from the store and keeps it encoded, records included.
  `List` copies it, and patches in pending names and records that `revisions.go` says have changed.
- **Searching blocks directly** (`probe.go`, `blockindex.go`). The lasting iterator needed a lock for each
  file, and its index search read much memory. The price is a dependence on the columns of Pebble's blocks.
  These two steps together gave no clear gain in the one run that they had alone, at a load near 100.
- **Resolutions** (`resolution.go`). Prefetch leaves the route and the record under the whole path. Keying
  by the call's address was considered, but a path also serves later calls, and is compared exactly.
  With the two steps above, and one pointer less in each search of the cache (small): Read 4.6 s to 2.0 s,
  Apply 5.5 s to 4.4 s, Prefetch 29.8 s to 28.7 s.
- **Fewer system calls, and a session in one piece.** A `pread` from the page cache cost 2.2 µs for 64
  bytes, 3.6 to 3.9 µs for a block and 8 to 9 µs for four. So a block that follows the last is read with
  its successors. Listed inodes of small directories no longer enter the cache, and table files are written
  128 KiB at a time. Small: time in `pread` 6.4 s to 4.5 s, Prefetch 22.0 s to 19.2 s, Apply 3.6 s to
  2.9 s. I expected the larger writes to speed up compactions, but those went only from 12.4 s to 12.1 s.
- **Reading ahead along lists of timers.** `Fired` and the rest of the upkeep under `leases` fell from
  380 to 500 ns a call to 220 to 280.
- **A filter of our own in table files** (`filter.go`). One hash gives the word in each file's filter, so
  those reads overlap. A cold read's time outside its block fell from about 9 s to 6 s, in separate runs.
- **Five flushes to a compaction, not three.** Compactions took 49 s in place of 65 s, and a fill wrote
  3.6 GB in place of 4.6. Prefetch rose from 47 s to 48 s. Flushes also come at random intervals now, so
  that copies do not work at the same moment; the effect of that was not measured.

| 10 million files, three mixes, heap on huge pages | Before | After all but the last two steps |
|---|---|---|
| Apply, processor time | 8.4 s | 7.4 s |
| Read | 6.3 s | 3.5 s |
| Prefetch | 60 s | 46 s |
| Catching up on half a second from cold, on one goroutine | 2.3 s | 2.0 s |
| Live heap, with the benchmark's | 767 MiB | 923 MiB |

`Start` took 4% more processor time over 15 starts. The disk held 94 to 95 bytes a file once compactions
had finished, and 100 to 107 at the instant that a fill ended (100 to 103 before).

Not tried: mapping the files, since mapped pages count as the process's memory, and blocks that are
smaller or uncompressed, which by my estimate would pass 100 bytes a file.

The aim had been to halve both the serial time and the total. Each fell by about a quarter.

## Third pass: doing without the work

In a whole cell on one machine, Prefetch took 19 µs a call under `leases`. Half went to the 3% of calls that
are listings. Of the rest most was `pread`, Snappy and the checksum of two blocks for each cold path. Each
standby spent 0.8 of a core on compactions under `ingest`. And at 83 million files, writes to cold files had
the seat ejected as late.

- **No memtable** (`generation.go`). Checkpoints come sorted, so they are merged in memory and ingested as
  table files, every 10 seconds or 64 MiB. The memtable was 32 MiB with its skip list, by my estimate under three
  seconds of `ingest`. A compaction now waits for seven of the larger flushes.
- **No iterators, no `Get`** (`lookup.go`, `scan.go`). With the memtable gone, the view has everything, so
  all reads use it. Filters also hold each directory, so a listing passes over most layers.
- **No compression** (`packing.go`). Pebble is the variant that has to stay under 100 bytes a file, and plain
  blocks would by my estimate have taken 112. Leaving the usual fields out of each value wins most of that back.
- **Mapped files** (`mapping.go`). The second pass rejected them since they count as memory. They do, so
  the caches were cut from 560 MiB to 200, and the busiest files are mapped in what the heap leaves. The price:
  a mapped block's checksum is checked once and not at every read. The audit's scans always read and check.
- **Batches** (`prefetch.go`, `gathering.go`). Thirty-two calls, or a page's inodes, go through each step of a
  search together, so that their cache misses overlap.
- **A paced disk** (`disk.go`). Files are 8 MiB. They are written 256 KiB at a time, at 64 MiB/s for a flush and
  32 MiB/s for a compaction, and removed at 200 MiB/s, unless that work is behind. The effect on other nodes'
  syncs was not measured.

The driver was `varianttest.Benchmark` with the executor's heap settings, two more mixes, times by the thread's
own clock, and a tree like the load generator's: 10 million files of root in 71,000 directories, filled one
after another. Each figure is the range of two runs, before and after in turn, at load averages of 15 to 50.

| Prefetch, µs a call | Before | After |
|---|---|---|
| `Stat` alone, uniform | 14.0 to 14.1 | 6.1 to 6.4 |
| `SetAttr`, `SetXattr` and `Rename`, uniform | 18.2 to 19.9 | 7.5 to 8.0 |
| `browse` | 16.9 to 20.7 | 10.7 to 11.1 |
| `ingest` | 22.0 to 22.6 | 7.5 to 9.5 |
| `leases` | 13.8 to 15.6 | 7.7 to 8.3 |

| | Before | After |
|---|---|---|
| Apply, µs a write, `ingest` | 5.4 to 5.7 | 3.3 to 4.4 |
| Apply, µs a write, `leases` | 3.7 to 4.4 | 3.9 to 4.3 |
| Half a second of load from cold, one thread | 1.8 to 2.3 s | 0.8 to 1.1 s |
| Peak RSS, with the driver's | 2,030 to 2,050 MiB | 1,850 to 1,860 MiB |
| Disk just after the fill, bytes a file | 88 | 93, and 89 after a resync |
| The same for the benchmark's own tree and user | 95 | 122 |
| 9 million calls of `ingest`: compactions, flushes and `Store.Apply`, one run | 61 s | 31 s |
| Written in that run | 3.3 GB | 1.8 GB |

The 122 was with compactions still due. At 4 million files the same tree took 102, and 95 after a resync.
Scans delivered 3.1 million files a second, and loads took 6.6 million (1.4 and 1.6 before, on the benchmark's own tree).

### At a larger size

The disk allowed 34 million files, not 80. The fill ran at 200,000 files a second, wrote 6.7 GB and kept 92
bytes a file. The driver's own heap left room to map only an eighth of that, which is about what 80 million
would get. Prefetch then took 11.8 µs for a uniform `Stat` and 20.5 µs for a uniform write, and Apply 4.1 µs.
Nearly a third of the 20.5 went to walking routes again, which the writes had pushed out of the cache that they
shared. Routes now have their own; that run was not repeated.

### Stalls

A listing had to pass every removed name, first among the machine's pending names and then among the store's
deletions. Both now remember such spans (`gaps.go`). With 300,000 names removed from the front of a directory:

| | First `List` | Later ones |
|---|---|---|
| All still pending, which is more than a checkpoint holds | 330 ms | 0.03 to 0.1 ms |
| Stored | 14 ms | 0.01 to 0.02 ms |

Listing the first page and removing it, over and over, took 0.1 ms a page. Ending 40,000 sessions with
400,000 leases and 80,000 handles in one round took 353 ms on a machine just started. `TestChurnLevelsOff` replaces all
files twenty times over and bounds the disk. The bound is additive: up to seven flushes and 256 MiB may wait
above the bottom level, which is much for a store of a million files.

### Wrong guesses

- That mapped reads were slow for their small pages. With the files written 2 MiB at a time, the kernel mapped
  630 MiB of them as huge pages, and Prefetch went from 5.3 µs to 5.5 (uniform) and from 8.1 to 9.3 (`browse`).
- That a mapped point read would take under 1 µs in a batch. It takes about 2.3: the profile is flat, and is
  cache misses throughout. Warming whole blocks of entries gained 3%, which is within the noise.
- That sparing a page's inodes the cache, and sorting them, would nearly halve a page's cost. `browse` went from 9.6 µs
  to 8.5 in one pair of runs.

## Fourth pass: a quieter disk and a shorter serial path

Traces of the whole cell showed that the disk works serially, that freeing a MiB costs it about 1 ms, and that
deletions of 8 to 25 MiB made the p99. Under `ingest` this variant's serial thread was busy for 0.55 to 0.75 s
a second.

### The disk

- Files are shortened 512 KiB at a time at 24 MiB/s, and faster only if the garbage would outlast 20 seconds.
  Before, up to 16 MiB went at once. A file that has a second name is left whole.
- Reading the code showed a mistake: a full generation counted as being behind, so its flush began with no pace
  at all. It now hurries only when the next generation is one and a half times full, and goes at 48 MiB/s otherwise.

The effect of these on other nodes' syncs was not measured here.

### The serial path

The driver was `varianttest.Benchmark` with 1.5 million files, the heap on huge pages, Prefetch on a core of its
own, times by the thread's clock, and 70% of `ingest` in 200 directories, as the load generator has it. Each pair
ran side by side on four cores, once, on a busy machine (load averages near 27 when looked at). Only a pair
can be compared: the same binary gave 2.9 and 3.4 µs in different pairs.

| µs a call, before and after | Serial, `ingest` | Serial, `browse` | Prefetch, `ingest` | Prefetch, `browse` |
|---|---|---|---|---|
| Step 1 | 4.43 to 2.89 | not run | 7.05 to 7.09 | not run |
| Step 2 | 3.43 to 3.21 | 2.11 to 1.69 | 8.12 to 7.81 | 6.37 to 5.79 |
| Step 3 | 3.26 to 3.05 | 1.81 to 1.73 | 8.22 to 7.46 | 6.44 to 5.72 |

With the machine quieter, the last version took 2.2 µs of serial time and 5.6 of Prefetch for a call of `ingest`.

1. Several changes, measured only together:
   - Routes, resolutions and pages left the sharded cache for a table without locks (`memo.go`), whose
     search reads one line before the item.
   - Pending names go into a log with chains, where each had a Go map's search and often an allocation
     (0.4 s of Apply's 3.9). They are sorted only for a directory that is listed.
   - Prefetch evicts and allocates for the cache, which has 64 shards and not 256.
   - Warming uses the processor's prefetch instruction (`hint.go`), and covers new inodes, xattrs and the filter.
   - A page has an index, so List copies stretches without decoding them, and Prefetch patches outdated pages.
2. Prefetch leaves each resolution under its call's address (`bookmark.go`), so a Read warms the next ones. The
   second pass had passed over that idea; as a hint beside the search by path, it is safe. Pending names compare by
   their first bytes, and a round makes room for its changes at once.
3. A mapped block of inodes remembers its rows (`inoderows.go`). I expected a quarter off Prefetch and got a tenth,
   of which half may be noise: the time only moved to the first read of the block's page.

Not tried: a filter for each run in memory. By my estimate it would cost the three stores what it saved the one
Prefetch. Nothing was done for the standbys.

### The long rounds

Those of the 40 longest steps that were Apply's took 6 to 9 ms, mostly in the kernel and with one to six page faults,
but for one of 76 ms with 134 faults. So it is the first touch of a huge page, whenever the heap grows. As a trial, a
goroutine populated the 48 MiB beyond the heap's end every 20 ms. In one run each of a fill and `ingest`, serial steps
over 4 ms fell from 26 to 3, and the mix's worst round from 5.9 ms to 1.6. That cure belongs to `hugepage`, not here.

## Version 2 of the rules, and foreign formats

- **Parents** (`parents.go`). The parents record goes through the cache like any xattr, so nothing new can be
  stale. It is looked for only when nlink is at least 2. Prefetch fetches it for writes by a plain path.
- **Locks** (`lock.go`). An inode's locks are one slice in order of start, so a search or a removal passes at most
  `MaxLocks`. Ranges are kept there and not in the table of leases, whose slots keep their size.
  The file was written anew from §12, because it was too like another variant's for their votes to be independent.
  A sweep stops at the wanted range's end and keeps the lowest number; spaces and modes are bit masks.
- **Formats** (`format.go`). Opening a database for writing changes its files, so `Open` first reads both tiers'
  versions without writing: Pebble's marker, and then the first byte of our mark. The mark has a checksum. Pebble's
  marker is a file's name and has none, so damage that turns it into another number is taken for a foreign format.

The cost of these was not measured.

## Version 3 of the rules

Relisting (`parentstream.go`) is one pass from the old record's bytes to the new one's, with no list in between:
the directories that belong at the front are held back, and prepended in room left for them. The same reader serves
`Start` and the feed for records of both forms. Prefetch now fetches the record for a mere change only while
something is watched, and `Start` reads it only if the first directory fails; no cost was measured.

## What is still slow

- The aim for Prefetch was 6 µs a call. It is 6 to 11 (11 in the long run of `ingest`), and a page that is not cached costs about 1 µs an entry.
- A block that is not mapped costs a `pread` of 4 to 6 µs, so a store much larger than memory is twice as dear.
- A write takes 2 to 3 µs in Apply, and a List in a large, busy directory about 20 µs.
- A round that is the first to touch a huge page takes about 7 ms more for each.
- A state larger than the page cache was not measured.

## Disagreements

| What differed | Whose mistake | How it was settled |
|---|---|---|
| In the resync test, records that a `Load` had deleted were still there. | This variant's. Pebble's writer options for the bottom level mark deletions as obsolete. | `stage` turns that option off. |

No case and no run against the model differed, so the specification was not changed.
