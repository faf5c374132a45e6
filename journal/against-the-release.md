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
