# The Pebble variant

All numbers come from a shared, busy 32-core virtual machine. Its load average was between 5 and 16 for
the first two columns below and above 100 afterwards, so processor time says more than elapsed time.

Two drivers were used. `varianttest.Benchmark` has 1 million files, which fit the cache. A throwaway
driver had 10 million files in 400,000 directories, up to seven names deep, and ran rough copies of the
three workloads from cold caches, with four goroutines prefetching.

## Two tiers, and no write-ahead log

The host keeps every checkpoint after the oldest mark, so a log in the engine would only write
everything twice. Each batch carries its mark, and the store flushes every 10 seconds.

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

## What is still slow

- A record that is not cached costs an estimated 20 µs of processor time: a third of it the `pread`, the rest
  Snappy, the index, the filters and the cache. A cold `Stat` needs two. At 10 million files the first
  600,000 calls after a start cost 50 to 70 µs each, which at the rated load is 6 to 8 cores.
- After 4 million calls, with the cache full, `leases` still cost 43 µs a call, the driver included: about
  5 cores at the rated load, against a goal of 3. The live heap was then about 850 MiB.
- With everything cached, a write takes 4 to 9 µs in Apply, against a goal of 3.
- 100 million files, and a state larger than the page cache, were not measured.

## Disagreements

| What differed | Whose mistake | How it was settled |
|---|---|---|
| In the resync test, records that a `Load` had deleted were still there. | This variant's. Pebble's writer options for the bottom level mark deletions as obsolete. | `stage` turns that option off. |

No case and no run against the model differed, so the specification was not changed.
