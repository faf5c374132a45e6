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

**Not tried:** both in a cell whose state is many times its memory, where direct reads should save processor time; and a reader that changes over by its share of hits.
