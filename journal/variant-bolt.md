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

## Known limits

- A merge removes its inputs only when it ends, so it needs room for a second copy of them.
- Deletions are merged away only once they are a fifth of all changes on disk. Until then, a `List`
  steps over those in its directory.
- Beyond about 120 million files at 2 GiB, the oldest indexes do not stay in memory, and each lookup
  in their segments reads the index again.
- 100 million files were tried only to scale, as above. Real power cuts were not tried.

## Disagreements

None. The conformance cases and the seeded comparison with the model passed on their first run.
