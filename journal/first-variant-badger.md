# The Badger variant

All numbers are from single short runs of `varianttest.Benchmark` with `GOMAXPROCS=4`, on a shared
32-core machine whose load average was between 90 and 210. Use them for proportions only.

The section [Chapters](#chapters) describes the store as it is. Those before it tell of the
pages that it replaced.

## Pages, not records

Earlier measurements had Badger at 65,000 gets and 350,000 loaded records a second with a key for each
record. That carries neither the reads nor a resync, so I did not build it. A key holds a page of about
2 KiB, which goes to the value log, and the tree holds only the pages' fences.

Rewriting a page for each scattered change would cost 2 KiB a change. So checkpoints are merged into
patches in memory, one for each page, and a sweep folds them in over 12 seconds. The host's kept
checkpoints serve as the log. A patch above 16 KiB, as at the growing end of a table, is folded at once.
The short-lived tables go the same way, with no code of their own in the store.

Considered and not built, so not measured:

- Finding a page with an iterator, which would need no index in memory. An iterator opens every level.
- A log of checkpoints inside Badger. It would free the sweep from the 30 seconds that the oldest mark
  is allowed. Spills, below, have since done that.
- Prefix compression in pages. Without it, a page and a patch are one format, searched by bisection.

Three precautions come from reading or remembering Badger's source, not from a failure here. A removed
page is an expiring empty value, since collecting the value log may revive a deleted key. Logs of
length zero are removed before opening. An empty value is taken for damage, since Badger reports a bad
checksum that way; `TestDamagedPage` flips a bit and gets `ErrCorrupt`.

## Misses of the processor's caches

The first profile (300,000 files, `leases`) had 39% of all samples under `view.get`, nearly all of it
waiting for memory; reading pages from Badger was 4.5%. Two changes followed, measured together:

- **Shortcuts.** Prefetch leaves in the cache the directory that a path's way leads to, so a `Stat`
  makes three lookups whatever its depth. Dropping all shortcuts on any rename of a directory would
  do so 24 times a second in `browse`, so each is checked against the directories on its own way.
  Only ways that everyone may search get one.
- **Warming.** Apply and Prefetch follow the chains of 32 calls one link at a time, so that misses overlap.

With a million files, in µs, before and after:

| | Prefetch a call | Apply a write | Read |
|---|---|---|---|
| fill | 5.6, 6.6 | 12.9, 10.8 | |
| browse | 10.8, 6.8 | 9.9, 7.0 | 10.4, 7.1 |
| ingest | 16.3, 10.3 | 17.7, 9.9 | 16.3, 8.9 |
| leases | 12.3, 5.3 | 16.6, 7.3 | 15.0, 8.0 |

BLAKE3 is the generator, and supplies the secrets of the multiplying hash that the cache uses. It does
not hash keys itself, because a request hashes up to a dozen.

## Where the first version stood

| | Measured | Aim |
|---|---|---|
| Apply a write | 7 to 11 µs | 3 µs |
| Worst round | 11 to 18 ms | a few |
| Fill, on one goroutine with the load's making | 49,000 files/s | 150,000 |
| Store.Apply | 33 to 116 ms | |
| Scan | 2.2 million files/s | 1 million |
| Load | 770,000 files/s | 1 million |
| Start with 400,000 live records | 290 ms | 150 ms |
| Disk after the fill | 140 bytes a file | 100 to 300 |

Under the mixes the folder was 200 to 280 MB, with uncollected garbage, and the process wrote about
25 MB a second. It ran slower than real time, so the rated load will write more. Ten million files, a
state larger than memory and a real power cut were not tried. Pages that shrink are not merged until
they are empty.

## Ten million files

At that size the first version needed 23 to 32 µs of prefetch a call and 8.8 µs a read. The changes
below were made in batches, and only the batches were measured.

- **Hints.** Prefetch leaves the directory, the entry and the inode's record in a slot chosen by the
  call's address. A table of the last round to write each inode says whether they still hold. For a
  `List` it leaves the encoded entries, and Read merges in what has changed since.
- **Pages by address.** Badger reads a value through its tree and a mapping of the log, and 1.6 GB of
  mapped log would count as the process's memory. The index now keeps the place where Badger put each
  page, and a page is one `pread`, checked by Badger's checksum. Mappings are released four times a
  second, and resident file pages stayed under 90 MB. The price is that `valuelog.go` knows Badger's
  log format and reads three unexported fields by reflection; two tests guard that. I considered
  keeping Badger's `Item` for each page, which spares the tree but not the mapping.
- **Spills.** A sweep folds a page only if its patch has 512 bytes, or one time in sixteen. The other
  patches are written together as they are, and Open reads them back. I chose this over a log of
  checkpoints because what Open reads is then bounded by the patches' memory.
- **Tables** with linear probing replace Go's maps for sessions and leases, so that their misses can be
  taken early. The index compares abbreviated keys.

The profile showed three things that I had not guessed. A path that ends in a slash, as every `List`
of the benchmark does, had no shortcut. Every request's subject escaped to the heap through the walk.
And slicing a pointer to a segment's array read its first byte to check for nil: a tenth of Prefetch's
samples fell on that line. The run after that last fix was no faster, but was not on huge pages.

Single runs with 10 million files, at load averages between 20 and 240, so a difference of a third
means little. Times are µs. "Huge pages" has the heap on them, as an executor does.

| | Before | After | After, huge pages |
|---|---|---|---|
| `leases`: write, read, prefetch | 8.6, 8.8, 23 | 6.6, 2.0, 16 | 4.0, 1.0, 11 |
| `browse`: write, read, prefetch | 7.6, 8.7, 32 | 6.2, 1.5, 16 | 5.7, 1.3, 16 |
| `ingest`: write, read, prefetch | not run | 9.3, 2.4, 21 | 7.9, 1.8, 20 |
| `ingest`: Store.Apply, ms | not run | 218 | 156 |
| Start, ms | 217 | 167 | 125 |
| Catching up half a second, on one goroutine, ms | 2,485 | 1,594 | 1,190 |
| Fill, files a second | 55,000 | 79,000 | 76,000 |

The process's peak was 1.87 GiB, with the load's own memory and `GOMEMLIMIT=1850MiB`. It wrote 6 MB a
second under `browse` and 30 to 45 under the others, while running at about a third of real time.
With a million files, Scan gave 4.1 million a second and Load took 950,000.

What is left: `pread` is over a quarter of Prefetch, and the overlay with its skip lists as much of Apply.
Store.Apply under `ingest` is too near its 250 ms. The disk traffic is still high, and I did not
find out how much of it is the collection of the value log. Open with many spills was not timed.

## What went wrong

The sweep at first chose its pages under the lock that folds hold. I talked myself out of that, since
any fold writes a page's whole patch. But a fold that began before a checkpoint can split the chosen
page and hand the newer changes to its pieces, and then the mark passes changes that are only in memory.
The shared suite lost records that way under `-race`. `TestFlushDuringSplit` showed it at once, and the
lock is back.

The overlay at first forgot three changes for each write of a round. A watched `Create` makes four, so
it would have grown without bound. It now goes by the changes that the round made.

There was no disagreement with the cases or the model.

## Chapters

The aim was to have the variant on by default: Prefetch at 6 µs a call, and a standby under 0.4 cores.
With pages it needed 12 to 20 µs, and Store.Apply alone took 179 of every 250 ms under `ingest`. Every
touched page's patch was copied whole, every change was copied into the cache, and Badger had a key for
each 2 KiB. I replaced the store rather than tune it.

- **A key holds a run** of about 130 KiB, in blocks of at most 1 KiB with checksums of their own.
- **A chapter has a base and a delta.** The sweep takes 24 seconds and rewrites only the delta, except
  that it folds with odds of the delta's size to the base's. On paper that writes about
  sqrt(2 × state × changes of a sweep), where folding every time writes the whole state. A log of
  checkpoints inside Badger came out no better on paper, and was not built. Spills are gone.
- **Two Badger databases**, so that deltas, which die within a sweep, do not share files with bases.
- **Chapters never change**, so readers take no lock. A patch appends to a log and copies only its order.
- **No cache of records.** Whole runs stay in memory while there is room, in a standby too, so a machine
  is warm at Start except for its shortcuts. What Prefetch used to leave in the cache, it notes in the hint.
- **The overlay** recycles its nodes, which are also the skip lists', and a hint that merely shares a slot
  of the table of written inodes is no longer thrown away.

### Wrong guesses

I expected a `pread` of a cached kilobyte to cost little over a microsecond, and at first kept only inodes
in memory. It costs nearly 3 µs here, and Prefetch stayed at 10.8 µs under both `browse` and `ingest`. So
entries had to fit too. Packing each value against its block's first took the folder from 117 to 94 bytes
a file, and the room went from 12 to 15 32nds of MemoryBytes. That is more than the interface advises:
with the machine's tables, about 60% of MemoryBytes is live. The room therefore shrinks when the live
heap passes four fifths of the collector's limit. I added that after a benchmark with two stores under one
limit spent over half of its time collecting. Mapping the log was considered and not built: it counts
as resident memory, garbage included.

Load went through the patches at first, at 885,000 files a second. Folding it straight into its chapters,
on three goroutines, gave 1.3 million. Touching the patches of 32 chapters ahead, in Store.Apply, made no
difference that I could tell from the noise.

`TestChurnLevelsOff` found two leaks on its first run. A chapter whose few large records were all deleted
kept them for ever, since the deletions were too small a delta to fold and nothing touched it again: 210
chapters for records that fill about 15. And Badger collected nothing in 118 MiB, since it learns of garbage when it
compacts a memtable, which so few keys hardly ever fill. Hence the filler key. The race detector found
that a touch of the shortcuts' cache read past its record.

Badger cuts the newest file of its log at the first bad checksum when it opens. Open now reads every run's
summary, and so reports that damage itself. `TestDamagedBlock` replaces `TestDamagedPage`, and asks for
`ErrCorrupt` from Open for the newest file and from Scan for an older one.

### Numbers

Ten million files, single runs on the shared machine, at load averages between 10 and 50. Times are µs.

| `varianttest.Benchmark` | Pages | Chapters |
|---|---|---|
| `browse`: write, read, prefetch | 4.0, 0.9, 12.2 | 4.1, 0.9, 6.4 |
| `ingest`: write, read, prefetch | 8.3, 2.1, 19.6 | 4.5, 1.0, 5.1 |
| `leases`: write, read, prefetch | 6.1, 1.9, 14.3 | 4.7, 1.3, 6.2 |
| `ingest`: Store.Apply, ms | 179 | 19 |
| Start, ms | 184 | 122 |
| Catching up half a second, on one goroutine, ms | 1,521 | 854 |
| Disk after the fill, bytes a file | 157 | 100 |
| Scan and Load, million files a second | not run | 3.1, 1.2 |

Other mixes ran in a copy of the benchmark, with the heap on huge pages and under an executor's limit:

- Only SetAttr, SetXattr and Rename, of uniformly chosen files: 6.1 of prefetch and 5.2 a write, which at
  100,000 a second is just over half a core of the serial thread.
- The first second after Start, under `browse`: 7.1 of prefetch, against 6.3 afterwards. Under `leases`,
  six Starts took 94 to 160 ms, and the next half second's rounds 140 to 265 ms of the serial thread.
- With the limit at 1,000 MiB, so that much is not resident: prefetch 13 (`browse`), 10 (`ingest`), 7
  (uniform Stat) and 13 (uniform changes). This stands in for 80 million files, which were not tried.
- A store alone, given 70 seconds of `ingest` checkpoints (60,000 changes each) in real time: 0.27 to 0.36
  cores, and 11 to 20 MB written a second once the sweep had come round. The folder grew from 0.9 to 1.45 GB,
  with 2 million more files, and had not yet levelled off. A third of the time is the patches, and a fifth
  Badger's writing through its mapping. The host's own work comes on top.
- Peak resident memory was 1.74 GiB for that store, and 1.90 GiB with a machine and the load's own memory.

A real cell of four variants, at a tenth of `ingest` with its faults, showed no violation. No cell was run
at the rated load. The gaps, which spare a List the deletions of a directory that is being emptied, come
from reading the code, and are tested for their answers but not timed.

## Version 2 of the rules, and other formats

Nothing here was timed.

- **Parents** are read like any xattr, through the overlay, so no hint or cache had to learn of them. Only an
  inode with two links or more costs that lookup. Prefetch does not make it ahead.
- **Locks** are leases with a space, which fits in the lease's padding. Their ranges are in lists for each
  inode, ascending by number, and a request goes through at most `MaxLocks` of them.
  The first `lock.go` was too like another variant's for voting, so it was written anew from §12, unread.
  Each space and mode now has its own shelf, so where a request looks decides what can conflict; ranges are first and last bytes.
- **The format file.** Badger changes files as it opens them, and the version in its manifest has no checksum,
  so a flipped bit there looks like another release. `FORMAT` repeats that version and ours under a checksum,
  and is read first. If it is sound and not ours, the store is foreign. If it is ours, a manifest that
  disagrees is damaged. A store without the file gets one when it has opened.

A store without the file is judged by its manifests and, through a read-only Badger, by its marks. That leaves
two gaps. A damaged version in its manifest is taken for foreign. And after a crash Badger refuses to open
read-only, so foreign marks would be reported only after its recovery had changed files. No release has
written such marks in this layout.

## Version 3 of the rules

A relisting first reads the list to plan a small edit (which count falls, which rises, and where that directory
then stands), and then writes the new record from the old one and the edit; the check for room is the plan alone.
A record of version 2 is given counts as it is read, and no hint or cache had to change. Nothing here was timed.
