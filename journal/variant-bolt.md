# The bbolt variant

All numbers come from a shared, busy 32-core machine, one run each. The load average is given
with them, because it moved from 7 to over 200 while they were taken. Use them for proportions.

## The store: runs in files that are written once

The measurements made before the design gave bbolt 28,000 scattered writes a second, at 5,500 bytes
of disk each. `ingest` changes about 100,000 records a second, so a row for each record was not
tried. Nor was a mutable tree of packed blocks: scattered writes still dirty a page each, every
lookup needs a read transaction, and a growing file remaps under its readers.

Instead, sorted records are packed into segments of 512 KiB, each with a Bloom filter, an index and
checksums. A segment is a bucket in a bbolt file of 32 MiB, which is committed 2 MiB at a time and
never written again. Runs of similar size merge four at a time. A manifest, also in bbolt, names the
runs and holds the store's one mark. The short-lived tables stay in memory and are written whole at
each flush: every 10 seconds, or after 64 MiB of other changes.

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

Huge pages are slow to get: touching 512 MiB took 1.3 s, against 0.27 s for small pages. So the
store maps the caches when it opens and touches them in the background, and a new machine empties
them by raising a version floor. A machine started in the first second after `Open` still meets
those faults: the benchmark's worst round in the fill is 0.4 s, most likely its first.

## Known limits

- A merge removes its inputs only when it ends, so it needs room for a second copy of them.
- Deletions are merged away only once they are a fifth of all changes on disk. Until then, a `List`
  steps over those in its directory.
- 100 million files, state larger than memory, and real power cuts were not tried.

## Disagreements

None. The conformance cases and the seeded comparison with the model passed on their first run.
