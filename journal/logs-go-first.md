# Logs go first

**The problem.** At the rated load the worst window of `ingest` was 128 to 319 ms on a disk and 20 to 25 on tmpfs, and that of `sweep` over a second. The logs' syncs queued in the device behind the bursts of nine stores.

**The options.** Six logs each synced 61 KB every 4 ms, beside nine writers that wrote 8 MiB and synced it as fast as they could. All were threads of one program, on a virtual disk of a shared machine. Each row is two runs of 4 s.

| The writers | A sync: median; p99, ms | Their MB/s |
|---|---|---|
| None | 0.7, 0.8; 1.6, 2.0 | |
| Write and sync, as the stores did | 1.7, 20.7; 46, 39 | 1,844, 2,120 |
| Each has one piece of 256 KiB in flight | 3.9, 3.6; 7.3, 6.9 | 1,640, 1,680 |
| All share one turn | 0.8, 0.7; 2.2, 1.6 | 554, 648 |
| Each has one piece, and rests when that has had to queue | 1.3, 1.2; 3.3, 2.8 | 726, 906 |

**The choice** is the last. A shared turn is a millisecond better, but needs memory or a lock that sandboxed executors share, and a rule for one that hangs or lies while it holds that. With a pace in each process, a liar can do only what it always could: write a lot.
The pace needs no setting for a device, since it compares each piece with the quickest of late. A store under pressure rests less, and one that blocks its host not at all.

Kept checkpoints are written in pieces too, but do not rest, since certificates and standbys wait for them. `osdisk` first told them by their size, which [paced the logs too](bugs/DSK7-slow-writes-stopped-the-logs.md).

The same trial with the logs opened for direct writes gave 1.2; 2.6 and 2.7. That is too little to change how logs fail. A log whose cache has small pages took 0.1 ms more for a sync, and no less processor time.

**What each store changed** is in its own file. None reaches the 90 bytes an operation on `ingest`, or the 230 on `sweep`, that the cell's aims leave it. Over ten minutes, replayed at about a tenth of the scale with 7 GiB, they went from 227 to 672 down to 145 to 170, and from 453 to 1,544 down to 268 to 382.
So the first minute flatters them by about half, and the earlier figures of the cell, which were all from first minutes, were too low too.

**In a whole cell**, with every change of this kind and [the slower beat](a-slower-beat.md), on 32 cores. Each is one run of 40 s with the stock faults, sown, while the stores were still being changed. They are a survey, and no comparison.

| | Worst window: reads; writes | Bytes an operation, by the device | Cores |
|---|---|---|---|
| `leases` | 24; 79 | 1,340 | 15.1 |
| `browse` | 15; 27 | 751 | 16.3 |
| `ingest` | 27; 84 | 2,317 | 18.9 |
| `deposit` | 28; 80 | 3,321 | 17.9 |
| `sweep` | 57; 147 | 3,522 | 19.4 |
| `rearrange` | 481; 528 | 3,812 | 25.8 |

Ten further runs tried to explain the worst seconds. In nine of them the host withheld up to nineteen cores, and at least three of those refused requests, so they show nothing. The tenth was `sweep` on quiet processors.
Its writes' p99 was 20 to 34 ms in each second until the lie, 81 in the second of the lie, and after the kill **the cell fell behind and refused requests**. A probe's syncs then took up to 131 ms, at only 210 to 330 MB/s. [The cause](a-cold-successor.md) was found later.

- The second of a lie costs writes 70 to 130 ms in every run, and hardly touches reads. The device's flushes are slower then.
- A killed executor took 8 to 10 s to open its store, on those starved machines. It took 2 to 4 before.
- Linux counts a whole large page for each small write into it, so `/proc/PID/io` gives a log three to five times its true bytes.

**Beside 0.6.0.** Commit 32df9dcb and 75836594 ran alternately, the older first, for 40 s with the stock faults and a filled namespace, which was not read back. All the changes are timed together. The share of the processors that the host withheld is in brackets.

| | 0.6.0 | 32df9dcb |
|---|---|---|
| `ingest`: worst window | 279 (19%), 287 (16%), 418 (3%) | 150 (17%), 67 (2%), 65 (1%) |
| Cores | 19.7, 19.6, 20.0 | 19.7, 19.0, 18.6 |
| Bytes an operation, by the device | | 2,695, 2,746, 2,792 |
| `sweep`: worst window | 614,927 refused (14%), 185,823 refused (9%), 942 (1%) | 211 (10%), 336 (4%), 311 (0.3%) |
| Three votes were back after, ms | 5,062, 2,246, 2,260 | 257, 411, 312 |
| Bytes an operation, by the device | | 3,805, 3,780, 4,205 |

The first pair of `ingest` had a second in its warm-up with a p99 of 823 ms in the new code, which the worst window leaves out. In the two quiet runs of `ingest` the worst window was a spell of slow writes before the lie, and no longer the kill.
Calm seconds have a p99 of 21 to 30 ms. So what is left is chiefly the device's spells, which a write still meets twice in turn. A young log also writes each byte twice, first as zeros.

**Not tried:** a throttled disk, a run of ten minutes, executors of 2 GiB in a whole cell, and overlapping the two syncs again.
