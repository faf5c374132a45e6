# Variants read through the page cache

**The problem.** The variants of the second specification were written on batches of direct asynchronous reads, which suit a state that is many times the memory.
The first whole cell on one machine then held 33,000 to 41,000 operations a second of the stock workloads, with half of its cores idle. Ten million files fit in that
machine's page cache many times over, yet three seats sent most reads to one disk, beside the journals' syncs. On separate machines, two seats kept their three lanes of planning over 80% busy.

## Both ways

One program read random blocks of 4 KiB from a file of 12 GB, on an 8-core virtual machine, with 1 GB of memory for it and its page cache. Each figure is one run of 4 s.

| Threads × batch | Direct, with Linux's asynchronous I/O | Through the cache |
|---|---|---|
| 8 × 32 | 165,000 a second, 6.2 µs of processor time each | 171,000, 17.9 µs |
| 3 × 16 | 144,000, 6.0 µs | 172,000, 10.5 µs |
| 1 × 64 | 132,000, 5.3 µs | 75,000, 13.8 µs |
| A block that is cached | as above | about 1 µs |

Through the cache, a batch is first tried with `RWF_NOWAIT`, each miss is started with `POSIX_FADV_WILLNEED`, and only then does the thread wait. The design had expected
the cache to need a thread for each read in flight. That was a wrong guess: this way it reaches the disk's limit too. Recent kernels start the read on the failed try alone, but leaving out the advice gained nothing clear.

## The choice

The cache. It costs two to three times the processor time for a miss, about 0.7 cores more at 100,000 misses a second, and spares the disk every hit. It also removed
about 200 lines of trusted code that handed pointers to the kernel, and four system calls from what a confined executor may use. The direct reader is in the history, as `internal/daemon/direct`.

## A second look, for a store of many times the memory

With 200 million files, a store of 18 GiB and 4 GiB for an executor and its cache, a seat made about 47,000 disk reads a second. The reader was its largest cost in every variant:
0.8 of a core in the first try and 0.15 in the read that waits. Seven other ways were built, and **none was kept**. They are in commit 711358e3, where `READER_WAY` chooses one.

All figures are from 4 cores of a busy virtual machine with a shared disk (Linux 7.3, ext4, virtio, mq-deadline). The same run varied by a third or more, so a gain of a tenth would not show.

### Where a miss goes

One profile, of uniform batches of 32 at 15 µs a read:

| Part | Share |
|---|---|
| Building and submitting the request | 26%, of which the virtio kick is 3 points |
| Adding the page to the cache | 26%, of which reclaim is 17 points |
| The read that waits, with its sleep and copy | 15% |
| The Go runtime's monitor thread | 10% |
| The advice | 4% |

The kick and the advice were wrong guesses. The lowest cost measured for a read from this disk is that of a direct batch of 32, 7 to 11 µs, against 16 to 22 for a miss through the cache.
So at 47,000 misses a second there is about 0.4 of a core to gain, and only if batches are deep and no hit is lost. A lone miss costs 30 to 50 µs either way.

### Each way by itself

`BenchmarkReads`, with `-cpu 3 -reads.blocks 786432` (3 GiB) in a cgroup of 400 MiB. A figure is µs of processor time a read, the range of three alternating runs of 0.5 s.
Through the cache, 87% of uniform reads miss, and about 23% of skewed ones. Today's way ran first in each turn, twice on a colder cache. The last column is a file of 156 MiB, all cached.

| Way | Uniform, batch of 1 | of 4 | of 32 | Skewed, of 4 | of 32 | Cached, uniform, of 32 |
|---|---|---|---|---|---|---|
| Today's | 30–49 | 19–30 | 14–19 | 9–11 | 5.5–8.4 | 1.7–2.0 |
| No advice | 33–43 | 19–24 | 12–17 | 9–12 | 5.3–7.6 | |
| No advice, and no try for a batch's last read | 33–46 | 19–24 | 11–17 | 8–11 | 4.4–7.7 | |
| Advice alone, and no try | 27–43 | 16–24 | 11–18 | 8–14 | 5.5–8.2 | 3.0–3.2 |
| `RWF_DONTCACHE`, which spares the reclaim | 30–47 | 14–24 | 9–15 | 7–12 | 4.0–7.3 | |
| Always direct | 30–47 | 13–16 | 7–11 | 12–20 | 7.2–10.4 | |
| *Switch*: direct above 60% of misses | 39–48 | 15–19 | 10–11 | 9–12 | 5.7–7.4 | 2.0–2.3 |
| *Probe*: above 10% of misses, direct for what `cachestat` finds absent | 36–44 | 16–20 | 9–12 | 7–12 | 5.5–6.6 | 1.8–2.4 |

The last two send one batch in 16 through the cache, to measure the share and to let hot blocks in. Their skewed figures, and those of `RWF_DONTCACHE`, are too good: earlier runs had filled the cache for them.

### In the gate

`lsm` with 20 million files (1.8 GiB), cold, for 8 s at 35,000 operations a second, with the mix of `browse` and a Zipf skew of 0.7. The cgroup left about 450 MiB for the cache, or 5 GiB.
Most reads came in batches of 8 to 63. The time is the whole process's, with the generator.

| Way | Store of 4 times the cache: µs an operation | KiB read for each | Store that fits: µs | KiB |
|---|---|---|---|---|
| Today's | 77, 60, 80 | 3.0–3.1 | 71, 56, 67 | 2.8 |
| No advice, no last try | 55, 72, 76 | 2.9–3.0 | | |
| `RWF_DONTCACHE` | 69, 79, 82 | 6.1–9.1 | | |
| Switch | 84, 63, 82 | 5.0–6.6 | 69, 69, 69 | 4.9–5.4 |
| Probe | 74, 69, 136 (it fell behind) | 4.7–6.1 | 69, 78, 77 | 5.9–6.3 |

In one earlier turn at 50,000 a second with 50 MiB less, today's way held the load, `RWF_DONTCACHE` fell behind, and Switch was killed for lack of memory.

### Why the reader stays as it is

- A cold cache looks like one that is too small. A reader that then goes round it keeps it cold, and read about twice as much, also from a store that fits. A newly seated executor can be in that state. The share of hits is the wrong signal.
- Direct batches need `io_setup`, `io_submit` and `io_getevents`. `aio-max-nr` (65,536 here) is for the whole machine, so a hostile executor could take it all unless the warden rationed that too.
- A direct read must be aligned, so it is copied through a second buffer. It first writes out dirty pages, and needs the cached path beside it for file systems without `O_DIRECT`.
- The advice costs 4%, and keeps a batch in flight on kernels whose failed try starts nothing.

**Not tried:** runs long enough for Probe's cache to fill, where it might save a third of a miss; changing over only once `cachestat` reports evictions; the other three variants; any of these ways in a cell; the disk's scheduler `none`.
