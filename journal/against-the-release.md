# What the work on speed gained together

Reads left the log, load control was replaced, wake-ups were cut, and the host and the variants were tuned. Each has its own entry, with its gain by itself.
Most of those were measured on a few busy cores, so this entry has the whole, on a quiet machine of 32. Commits ran alternately, three times each, and every run is listed. Waits are in ms.

| 120,000 a second, 10 million files, with faults | Read p50 | Write p50 | Worst window | Cores |
|---|---|---|---|---|
| `leases`, 95de1ea | 12.3, 11.2, 11.4 | 12.1, 11.1, 11.3 | 47, 31, 78 | 21.5, 21.0, 21.0 |
| `leases`, 9fe108db | 6.0, 6.1, 6.3 | 9.2, 9.5, 10.8 | 25, 46, **725** | 18.4, 18.2, 18.1 |
| `ingest`, 95de1ea | 14.0, 12.0, 11.1 | 13.8, 11.8, 11.0 | 47, 113, 44 | 22.6, 21.8, 21.4 |
| `ingest`, 3a4a4d94 | 6.3, 6.3, 6.2 | 9.4, 9.4, 9.4 | 45, 29, 42 | 20.4, 20.5, 20.0 |
| `browse`, 1d15d76 | 7.9, 7.8, 7.7 | 7.7, 7.6, 7.5 | 17, 17, 131 | 16.3, 15.9, 15.2 |
| `browse`, 1557b3e4 | 4.4, 4.4, 4.6 | 5.7, 5.8, 6.1 | 15, 15, 45 | 18.2, 18.0, 18.9 |

A lone read took 1.79, 1.63 and 1.81 on 1d15d76, and 0.79, 0.78 and 0.83 on 1557b3e4. A lone write took 2.25, 2.04 and 2.25, and then 2.08, 2.02 and 2.13.

**The median read is nearly halved, but the number that matters has not been shown to improve.** The worst windows overlap, and one was far worse. In that run the host withheld nothing, the longest write took 770 ms and
the longest read 249, and the mean commit was 3.5 ms in place of 1.9. That suggests a stall of the disk, but its logs were not kept. Three runs of `ingest` that kept theirs met no such stall.

**Failover gained most.** Under `leases` on 2 million files, a gateway and then the leader were killed, paused for 2 s and cut off for 2 s, one fault every 7 s. The worst window was 999, 918 and 897 on 95de1ea,
and 140, 81 and 146 on e3b92f0a. Neither had a refusal, an unknown outcome or a violation. The first run of e3b92f0a had medians of 9.9 and 14.0, where the others had about 5 and 8, and we do not know why.

**Processor time fell by a tenth, where the aim was a half.** It is still above the first version's. We guessed that wake-ups were most of it. They were at rest, where an idle cell went from about 2 cores to 0.7,
but under load the executors take 12.4 of 18 cores, and the variants' tuning gained between 2% and 30% of their own time.

**The ceiling has hardly moved on `leases`.** `Apply` is serial, and takes 3 to 4 µs an operation in a live seat. The aim of 400,000 a second needs under 2.5.
Offered 450,000 on 2 million files, a cell answered 162,000, 185,000 and 183,000 before the flow controller (efa48167), and 185,000, 191,000 and 189,000 with it (eed50fec).
Offered 600,000 on a million files, 1557b3e4 answered 178,000, 195,000 and 146,000. The generator then takes 6 cores, so these are no fine steps.

**Next.** A read spends 2.5 ms in its seat and a write 3.6, with a third of the machine idle. A read waits for the round before it, and a round's plan is one call that can outlast the commit. Neither has been traced.

## With the trash and cache leases

`leases` on 10 million files for 30 s, with its faults, alternately on a quiet machine of 32 cores. No run had a refusal, a violation or a false ejection. The worst window is no better than the release's.

| | 95de1ea | db9288dc's cell |
|---|---|---|
| Worst window | 40, 25, 39 | 32, 39, 31 |
| Median read | 10.6, 10.2, 11.3 | 5.3, 4.8, 4.9 |
| Median write | 10.5, 10.0, 11.1 | 9.5, 8.8, 8.6 |
| Cores | 21.0, 19.8, 20.5 | 18.4, 17.8, 17.4 |

## Release 0.5.0 against 0.4.0

0.4.0 is 95de1ea. The machine had 32 AMD EPYC cores. The two ran alternately, each with its own generator, and runs are listed in their order.

`leases` on 10 million files ran for 30 s with its faults, on seeds 7001 to 7003. No run had a refusal, an unknown outcome, a violation or a false ejection.

| | 0.4.0 | 0.5.0 (7ee282eb) |
|---|---|---|
| Worst window | 41, 68, 90 | 59, 37, 68 |
| The worst second's p99 | 45, 82, 106 | 85, 43, 81 |
| The median second's p99 | 23, 21, 26 | 17, 16, 15 |
| Median read | 12.0, 10.6, 12.5 | 4.3, 3.9, 3.9 |
| Median write | 11.9, 10.4, 12.4 | 8.4, 7.6, 7.6 |
| Cores | 21.2, 19.7, 21.2 | 17.5, 16.0, 16.4 |
| The executors' part | 14.7, 13.6, 15.0 | 11.7, 10.6, 10.9 |
| Longest until three votes | 353, 354, 383 | 306, 461, 259 |
| The fill, thousands a second | 186, 218, 212 | 276, 274, 248 |
| Time that the host withheld, % | 1.1, 0.1, 0.6 | 0.1, 0.0, 0.0 |

**The worst window has still not been shown to improve**, though an ordinary second's p99 fell by a third. One or two bad seconds decide it. In the first run they came a second after a pause,
in the second just after the warm-up and 2 s after the kill, and in the third with the lie. Their logs were not kept. Both versions were worse than in the table before, so machines differ by more than versions do.

### The ceiling, and a cell at rest

Each run raised the rate every 3 s on a million files: 150, 180, 210, 240 and 440 thousand on `leases`, and 200, 240, 280, 320 and 560 on `browse`. Nobody was ejected, and no answer was wrong.
A step that short can exceed the ceiling without a refusal, so it is held only if 98% was answered too. 0.5.0 refused nothing before the last step.

| Thousands a second | 0.4.0 | 0.5.0 (c2954f28) |
|---|---|---|
| `leases`: the highest step held | 150, 180, none | 180, 240, 240 |
| Answered in the overload | 148, 147, 162 | 187, 231, 222 |
| Time that the host withheld, % | 5.6, 0.3, 12.6 | 10.1, 3.9, 0.1 |
| `browse`: the highest step held | 240, 240, 240 | 280, 280, 280 |
| Answered in the overload | 182, 232, 226 | 275, 344, 301 |
| Time that the host withheld, % | 4.5, 0.2, 0.1 | 3.7, 0.2, 0.2 |
| A lone read, ms | 2.37, 2.24, 2.19 | 1.05, 0.71, 0.82 |
| A lone write, ms | 2.93, 2.77, 2.72 | 2.70, 1.90, 2.16 |
| An idle cell's cores, over 3 s | 1.98, 1.84, 1.81 | 0.98, 0.74, 0.79 |

### c2954f28 alone

| At the rated load | Medians, read; write | Worst window | Cores | Withheld, % |
|---|---|---|---|---|
| `browse`, 10 million files | 4.5; 6.8 | 18 | 18.6 | 7.8, but at most 1 in any second of the load |
| `ingest`, 10 million files | 6.7; 12.7 | 87 | 21.7 | 0.6, and 9 in the worst second |
| `leases`, a million files, every sync 150 ms slower for 8 of 10 s | 11; 635 | 975 | 13.2 | 1.4 |
| The same again | 20; 664 | 995 | 13.7 | 1.5 |

**`ingest` was worse than in all three runs of 3a4a4d94 above.** One run on another machine cannot say whether the code is the cause, such as the trash, or the disk.
On that machine `dd` wrote one file at 296, 1,243, 1,596 and 1,752 MiB/s. [The archive's commands](../docs/using/ARCHIVE.md#how-fast) ran there too, with 0.2% withheld or less.
Earlier, on three busy cores, `put` did 2,100 to 2,800 small files a second, `get` 3,200 to 12,800 and `verify` 17,000 to 22,000. On one file of 1 GiB they did 1,050, 1,140 and 660 MiB/s.

The release was not run beside etcd.

## 0.5.0 against the first version

`leases` ran at 120,000 a second on a million files for 16 s, with a pause, a lie and a kill, and was read back. The two alternated on a machine of 32 cores.
The first machine's host withheld a fifth to two fifths of its time, so the runs were made again on another, which withheld up to 8%.

| | Worst window | Median read | Median write | Cores | To three votes, ms |
|---|---|---|---|---|---|
| Starved: 1d15d76 | Infinite, 105, 175 | 688, 25, 22 | 672, 25, 21 | 11.0, 13.7, 13.8 | 11,871, 2,636, 438 |
| Starved: 6f0502b4 | Infinite, 297, 160 | 532, 38, 16 | 590, 66, 31 | 14.0, 14.5, 15.3 | 5,018, 528, 303 |
| Quieter: 1d15d76 | 25, 22, 19 | 8.8, 9.0, 8.5 | 8.6, 8.9, 8.4 | 13.4, 13.3, 13.0 | 173, 189, 194 |
| Quieter: 6f0502b4 | 72, 60, 18 | 4.4, 4.3, 3.6 | 9.0, 8.5, 7.2 | 16.0, 15.6, 14.4 | 207, 190, 174 |

With two fifths withheld, both refused requests (466,000 and 311,000) and **both missed the 5 s**.
On this small state the release halves a read's wait, but **takes more processor time than the first version, and had the worse window in two pairs of three**. The cause of those two windows was not found.

## With warm stores, against 0.6.0

Each workload was filled, and ran for 35 s with its faults, alternately on 32 cores, with a fresh seed for each pair. The namespace was not read back. No answer was wrong, and no ejection false.

| | Worst window: 0.6.0 | Now | Cores: 0.6.0 | Now |
|---|---|---|---|---|
| `leases`, c1e686fd | 137, 22, 50 | **120, 141**, 25 | 17.4, 16.5, 17.7 | 15.9, 14.7, 13.8 |
| `ingest`, 7ba83e64 | 178, 391, 213 | 57, 54, 43 | 19.5, 19.5, 18.5 | 16.7, 16.2, 16.1 |
| `sweep`, db44f4d8 | 868, 1,319, infinite | 106, 108, 191 | 21.8, 19.1, 17.2 | 17.9, 17.9, 17.2 |

**No gain is shown on `leases`.** In its two bad runs the host withheld 10 and 7%, against under 3% in all the others, and the waits rose from the kill on. Its median write is 12 to 16 ms, where it was 8 to 9. All nodes together hold 5 to 8 GB more.

What stands in the way on `sweep` is spells of 15 to 25 s in which a second's p99 is 50 to 80 ms. They begin before any fault. They are probably the stores' merges, and were not traced.

## Release 0.7.0

Four machines of 32 AMD EPYC cores took one group of runs each. Unless more is said, a run was filled, lasted 35 s after 10 s of warm-up with its faults, and was not read back. Both runs of a pair had the same seed.
Each version ran under its own lab, the older first. Bytes are the machine's (`pgpgout`), since the older labs do not count them; they agree with today's lab within 1%. Every run is listed, in its order within its table.

**Nearly all of each machine's memory was touched once before its first run.** That took 46 s for 120 GB, and 8 s the second time. The 120 and 141 ms of `leases` above did not come back. That fits our guess that
a virtual machine's first touch of a page was their cause, but does not prove it: no run was made without, and the host was quieter too.

### Against 0.6.0

0.6.0 is 75836594. `leases` ran on the first machine, and the others on the second. No answer was wrong and no ejection false. A window with over 1% refused or unknown is ∞.

| Workload, seed | Commit | Worst window: read, write | Medians | Refused; unknown | To three votes | Cores | Bytes an operation | Memory, GB | Withheld, % |
|---|---|---|---|---|---|---|---|---|---|
| `leases` 8101 | 0.6.0 | 23, 54 | 5.0, 9.8 | 0 | 363 | 18.5 | 2,220 | 16.1 | 3.0 |
| | 480df452 | 15, 26 | 6.3, 12.5 | 0 | 453 | 15.0 | 1,655 | 21.8 | 0.2 |
| 8102 | 0.6.0 | 15, 23 | 4.6, 8.9 | 0 | 344 | 17.9 | 2,223 | 16.2 | 0.7 |
| | 480df452 | 15, 25 | 6.1, 12.2 | 0 | 224 | 14.7 | 1,691 | 23.2 | 0.0 |
| 8103 | 0.6.0 | 20, 37 | 4.4, 8.5 | 0 | 335 | 17.5 | 2,210 | 16.1 | 0.2 |
| | 480df452 | 15, 24 | 5.8, 11.5 | 0 | 188 | 14.2 | 1,674 | 22.5 | 0.0 |
| `browse` 8201 | 0.6.0 | 14, 21 | 4.1, 6.2 | 0 | 345 | 17.8 | 1,180 | 14.7 | 0.5 |
| | e99238cb | 13, 15 | 5.3, 6.7 | 0 | 199 | 15.4 | 1,069 | 20.7 | 0.1 |
| `deposit` 8202 | 0.6.0 | 159, 424 | 8.3, 94 | 0 | 469 | 18.0 | 6,112 | 20.6 | 0.1 |
| | e99238cb | 47, 108 | 6.8, 16.0 | 0 | 395 | 16.0 | 3,262 | 25.9 | 0.0 |
| `rearrange` 8203 | 0.6.0 | ∞ | 163, 391 | 459,679; 1 | 3,647 | 24.0 | 7,427 | 23.5 | 0.1 |
| | e99238cb | 172, 204 | 25, 37 | 0 | 394 | 25.8 | 4,332 | 25.8 | 0.3 |
| `browse` 8204 | 0.6.0 | 12, 15 | 3.8, 5.7 | 0 | 210 | 16.7 | 1,152 | 14.8 | 0.1 |
| | e99238cb | 13, 15 | 5.3, 6.7 | 0 | 232 | 15.1 | 1,071 | 21.2 | 0.0 |
| `deposit` 8205 | 0.6.0 | 264, 676 | 7.6, 120 | 0 | 891 | 18.3 | 5,760 | 23.8 | 0.3 |
| | e99238cb | 28, 88 | 7.0, 16.9 | 0 | 444 | 17.7 | 3,667 | 27.1 | 0.1 |
| `rearrange` 8206 | 0.6.0 | ∞ | 426, 696 | 387,041; 0 | **5,390** | 21.6 | 7,291 | 23.8 | 0.2 |
| | e99238cb | 134, 130 | 15, 27 | 0 | 501 | 25.1 | 4,336 | 24.9 | 0.0 |
| `browse` 8207 | 0.6.0 | 13, 16 | 3.7, 5.4 | 0 | 166 | 16.1 | 1,202 | 14.7 | 0.0 |
| | e99238cb | 40, 51 | 5.7, 7.9 | 0 | 309 | 15.0 | 997 | 20.6 | 6.6 |
| `deposit` 8208 | 0.6.0 | ∞ | 129, 573 | 548,119; 75,728 | **5,604** | 17.5 | 5,831 | 30.8 | 14.9 |
| | e99238cb | 459, **692** | 8.3, 19.6 | 0 | 258 | 17.3 | 3,442 | 25.2 | 4.5 |
| `rearrange` 8209 | 0.6.0 | ∞ | 256, 336 | 621,387; 20,576 | 3,796 | 21.8 | 7,176 | 24.0 | 5.0 |
| | e99238cb | 383, 406 | 47, 68 | 0 | 340 | 24.6 | 4,141 | 27.1 | 3.1 |

In `browse` 8207 the waits rose in the very second from which the host withheld a fifth. The 692 is one stall in seconds 32 and 33, in which the host withheld nothing.
A lone read took 1.10, 0.84 and 0.76 on 0.6.0, and 0.88, 0.78 and 0.95 on e99238cb. A lone write took 2.93, 2.14 and 1.95, and 2.32, 2.06 and 2.40.

### Against the first version, and with other settings

This is the third machine. 1d15d76 ran the same workloads at the same size, with the same faults. No answer was wrong, and only the runs with the audit log had false ejections.

| Workload, seed | Commit | Worst window: read, write | Medians | Refused; unknown | To three votes | Cores | Bytes an operation | Memory, GB | Withheld, % |
|---|---|---|---|---|---|---|---|---|---|
| `leases` 8301 | 1d15d76 | 26, 25 | 10.2, 10.1 | 0 | 726 | 17.9 | 2,104 | 14.3 | 1.4 |
| | cec2ddb4 | 23, 34 | 7.3, 13.7 | 0 | 229 | 16.1 | 1,572 | 22.7 | 0.0 |
| 8302 | 1d15d76 | 25, 24 | 8.7, 8.6 | 0 | 254 | 15.7 | 2,022 | 14.4 | 0.1 |
| | cec2ddb4 | 20, 30 | 6.7, 13.0 | 0 | 303 | 15.6 | 1,666 | 23.1 | 0.1 |
| 8303 | 1d15d76 | 22, 22 | 8.8, 8.7 | 0 | 300 | 15.6 | 2,013 | 14.5 | 0.1 |
| | cec2ddb4 | 152, **358** | 6.9, 13.8 | 0 | 205 | 15.7 | 1,654 | 21.4 | 0.1 |
| `ingest` 8304 | 1d15d76 | 206, 206 | 11.7, 11.5 | 0 | 248 | 18.9 | 3,778 | 15.3 | 0.0 |
| | cec2ddb4 | 40, 99 | 7.0, 14.0 | 0 | 217 | 17.5 | 2,686 | 24.2 | 0.0 |
| | with the audit log | 251, 414 | 17, 57 | 0 | 2,797 | 22.8 | 4,634 | 49.6 | 0.0 |
| 8305 | 1d15d76 | 133, 133, and ∞ in the warm-up | 11.3, 11.1 | 0 | 263 | 17.5 | 3,521 | 15.3 | 0.0 |
| | cec2ddb4 | 20, 33 | 6.8, 12.9 | 0 | 299 | 17.0 | 2,609 | 23.9 | 0.0 |
| | with the audit log | ∞ | 15, 51 | 406,556; 59,563 | **17,189** | 21.6 | 4,781 | 49.1 | 0.0 |
| 8306 | 1d15d76 | 557, 557 | 9.8, 9.6 | 0 | 370 | 17.5 | 3,454 | 15.1 | 0.1 |
| | cec2ddb4 | 17, 44 | 6.7, 12.9 | 0 | 206 | 17.1 | 2,777 | 23.4 | 0.1 |
| | with the audit log | ∞ | 18, 68 | 49,521; 413 | **16,032** | 22.4 | 4,597 | 52.6 | 2.3 |
| 8304 | cec2ddb4, executors of 2 GiB | 28, 41 | 7.1, 14.0 | 0 | 308 | 18.0 | 2,611 | 17.3 | 0.1 |
| Drawn 830117, sown, 50 s | cec2ddb4 | 64, 94 | 6.1, 11.8 | 0 | 2,180 | 15.2 | 1,638 | 19.2 | 0.0 |
| Drawn 830118, sown, 50 s | cec2ddb4 | 60, 86 | 6.2, 12.0 | 0 | 167 | 16.6 | 2,624 | 23.5 | 0.0 |

**With the audit log on, the cell broke promises in all three runs.** `ledgerline audit start` ran as soon as the empty cell answered, so the fill was audited too, and left about 150,000 pages unarchived of the 1,048,576 allowed.
During the fill 2, 2 and 3 honest seats were ejected as late. Under the load the backlog stayed between 145,000 and 172,000 pages: the archiver keeps pace, and gains nothing. The executors took 15 to 17 cores in place of 12, and the warden with the archiver 1.0 to 1.3 in place of 0.2.

The drawn workloads' worst windows came when the leader was paused or killed. The 2,180 ms followed silent timers.

### The fourth machine

All runs are of c1ad0191. The first two are `ingest` on 300,000 files, seed 8401, with the audit log started as the load began, and without it. The host withheld over two fifths in their worst seconds, so their waits say little.

| | Worst window: read, write | Medians | Refused | To three votes | Cores | Bytes an operation | Memory, GB | Withheld, % |
|---|---|---|---|---|---|---|---|---|
| With the audit log | ∞ | 19, 31 | 346,871 | 1,581 | 18.2 | 3,316 | 23.3 | 19.5 |
| Without | 565, 618 | 11, 20 | 0 | 435 | 15.4 | 1,982 | 17.1 | 16.5 |

Neither had a false ejection or a wrong answer. The archiver was 1 s behind until the host withheld a third, and then 8 s.

**The runs of ten minutes gave no report.** `sweep`, sown, had not ended after 760 s and was killed, having used 11,000 processor seconds, about as much as its whole load needs. `ingest` followed, used 520, and was killed after 760 s too.
A run on a throttled disk then used almost none and printed nothing, and no time was left for the ceiling. The logs were lost with the machine. The disk had about 78 GB free, and the killed run's folder was not removed, so a full disk would explain
the later failures. It may explain the first too, but so may a hang of the cell or the lab. The ceiling that the manual quotes is of 1270936f, in steps of a few seconds, with 14 to 29% withheld: 220,000 on `leases` and 280,000 on `browse` were not held.

### Ten minutes

Each ran once on 3099dbd7, sown, with its stock faults, which end in the first 70 s. Memory was not touched first.

- **`ingest` had a worst window of 453 ms**, at 75 s, and 256 for reads. The writes' p99 over the whole run was 84, and their median 13.7. Nothing was refused, no answer was wrong and no ejection false. It took 16.9 cores, the disk 2.9 KB an operation, and the host withheld 0.3%.
- **`sweep` filled the disk**, which probably explains the earlier attempt too. The free room fell from 64 GB after one minute to 1 after nine. We did not look at what took it; the trash, in nine copies, is the likely cause.
  After about five minutes, with some 20 GB free, a healthy executor was ejected as late. On the full disk three executors exited, and the lab gave no report and had to be killed. Neither was traced.

### What stands in the way

- **The audit log's backlog.** With 150,000 pages of it, about 1.2 GB, the nodes hold 25 GB more and a successor takes up to 17 s. That the backlog is the cause is a guess: the only run without one was starved by its host.
- **An ordinary second of `leases` is already at the aim.** Its writes' p99 is 18 to 25 ms with no fault at work, around a median of 12, and a lie or a kill adds at most 12. So 20 ms needs a shorter path for a write, and not cheaper faults. The first version's median is 8.7.
- **Single stalls of under a second** decided 3 of the 18 stock runs of this release without the audit log: 358 on `leases`, 692 on `deposit` and 99 on `ingest`. None fell in the second of a fault, and the host withheld nothing then. Writes suffer more than reads,
  which suggests the disk, and the first version met one too (557). None was traced.
- **`rearrange` is short of processor time.** It takes 25 cores, with a fifth of the machine idle, and its median read is 15 to 47 ms.

## The cost of the first fixes of 0.8.0

1270936f and 576fedfd ran alternately on 32 cores, with `ledgerline-lab run WORKLOAD --seed N --duration 35 --no-verify` and the seeds 9100 to 9102. Memory was not touched beforehand.
The host withheld a fifth or more of the processor time in most runs, so the waits show no difference either way. No run had a wrong answer, an unknown outcome or a false ejection.

| Workload | Commit | Worst window, ms | Median write, ms | Cores | Withheld |
|---|---|---|---|---|---|
| `ingest` | 1270936f | ∞ (219,676 refused), 322, 57 | 169, 30, 16 | 17.9, 18.2, 17.7 | 25%, 17%, 7% |
| `ingest` | 576fedfd | 193, 148, 815 | 69, 49, 14 | 18.1, 18.3, 17.7 | 25%, 20%, 0.3% |
| `leases` | 1270936f | 299, 133, 27 | 38, 31, 12 | 16.6, 16.6, 16.4 | 22%, 21%, 0.3% |
| `leases` | 576fedfd | 741, 74, 26 | 45, 24, 12 | 16.3, 16.3, 14.4 | 27%, 20%, 0.2% |

The 815 ms came on a quiet host, and is not traced. Single stalls of that size were seen before these fixes, but the changed pacing of the logs and stores (DSK7) is not ruled out.

## The redesign for slow machines, against the first version

1d15d76 and 4d03f6f0 ran alternately on 32 cores, with `ledgerline-lab run workloads/leases.json --seed N --duration 35 --no-verify` and the seeds 9301 to 9303. No run had a refusal, an unknown outcome, a wrong answer or a false ejection.

| Commit | Worst window, ms | Median read | Median write | To three votes | Cores | Withheld, % |
|---|---|---|---|---|---|---|
| 1d15d76 | 25, 20, 35 | 9.0, 8.3, 8.3 | 8.9, 8.2, 8.1 | 390, 253, 246 | 15.7, 15.9, 15.3 | 1.9, 0.1, 0.1 |
| 4d03f6f0 | 19, 18, 19 | 4.4, 4.2, 4.2 | 8.1, 7.6, 7.6 | 215, 196, 277 | 19.6, 19.2, 19.3 | 0.1, 0.0, 0.0 |

The aim of 10 ms is missed. [What stands in the way](a-beat-that-follows-the-cell.md#what-stands-in-the-way) has the measurements.

## The cost of the fixes at the limits

`ingest` ran alternately on 68d39290 and 98fcb67a, on 32 cores whose host withheld 18 to 23% of the time. The first pair ran out of its 200 s.

| Seeds 4422 and 4423 | Before | After |
|---|---|---|
| Worst window, in ms | 317, 106 | 344, 144 |
| Median write, in ms | 57, 23 | 31, 31 |
| Cores | 18.2, 18.9 | 18.1, 18.4 |
| Memory, in GB | 25.0, 24.9 | 24.0, 23.8 |

No run had a refusal or a wrong answer. The fixes cost no processor time. Both worst windows were longer, but two pairs on so busy a host cannot say whether that is their doing.
