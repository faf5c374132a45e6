# Whether btree reaches 200 GB

`BenchmarkScale` in `internal/variant/btree` fills a store with records of the usual sizes, 74 bytes a file, and opens a copy as a crash would leave it.
The resync has eight lanes and pieces of 512 files. The absence changes as many files as there are, at random and with no pause. The deletions take all entries but the last.
Each figure is from one run, in memory and on a machine with a load of 100 to 190, so the times are good for proportions only.

| Files, and memory | Most live heap, MiB: import, resync, absence, deletions | Time to open, s | The first record after the deletions |
|---|---|---|---|
| 1 million, 256 MiB, before | 94, 124, 136, 99 | 0.07 to 0.16 | 0.4 ms |
| 1 million, 256 MiB | 23, 41, 62, 46 | 0.04 to 0.66 | 1.1 ms |
| 10 million, 256 MiB, before | 308, 317, 111, 285 | 0.8 to 2.6 | 41 ms |
| 10 million, 256 MiB | 69, 68, 106, 88 | 0.4 to 0.5 | 7 ms |
| 40 million, 1 GiB | 186, 201, 389, 344 | 1.8 to 2.1 | 2.5 ms |

The process had 12 descriptors throughout. The memory before is [VAR3](bugs/VAR3-btree-kept-written-buffers.md).
A branch that is mostly deletions is drained at once, so the store's part of the first listing does not follow their number. That is a scan of the store; the machine's overlay was not measured.

## A million branches

200 GB are about a million branches. A tree of that many, with no leaves behind them, gave these.

| | Before | After |
|---|---|---|
| A piece of a resync | 8 ms, since each sampled a 24th of the branches. In pieces of 32 KB that is 4 MB a second. | 22 µs. It samples once a checkpoint, or when memory is short, and then frees a little more than it must. |
| A checkpoint | 8 to 14 ms | The same |
| A split | 0.3 to 0.5 ms | The same |
| A commit, four times in 40 s | A root of 30 MB, and 0.3 to 0.8 s in which no checkpoint is applied. Readers do not wait. | The same |
| The branches' memory, without indexes | 491 MiB | The same |

By extrapolation such a store opens in two minutes, if its indexes are in the page cache. No store of that size was made.

## Giving room back

The file reused its holes, and shrank only when it was closed. So a disk stayed short after the files had been removed and the trash dropped.
Once a quarter of the file has been free for a lap, each commit now moves up to 64 MiB from its end into the holes, and cuts the end off (`store/shrink.go`).
Punching holes would need no moving, but the sandbox refuses `fallocate`.
