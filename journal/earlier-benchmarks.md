# Benchmarks of earlier commits

Most of these measure code that has since been replaced. [PERFORMANCE.md](../docs/concepts/PERFORMANCE.md) has the present figures.

Syncs, TLS, voting, all six standbys and the checking of every answer are on in every figure. Every run is listed, in
order. "Worst window" is the p99 of the worst 5 seconds, of reads or of writes, counted from the intended send time, with a
refusal as infinite. [SCALE.md](../docs/concepts/SCALE.md) has several cells and 2 billion files; [LAB.md](../docs/developing/LAB.md) explains the tool.

## The second specification, against commit 1d15d76

Everything below this section is of the first specification and its variants. These are single alternating runs with the workloads' faults, on one 32-core machine and
10 million files, without the reading back. The stock workloads ran for 35 s on commit e713849, and the draws in full on 85b44e3. **One run of each shows no gain or loss by itself.**
"Taken" is the processor time that the machine's host withheld from the run, in seconds. Each cell of the table gives 1d15d76 first.

| Workload | Worst window, ms | Refused | Worst restore, s | Cores, with the generator | Taken |
|---|---|---|---|---|---|
| `leases` | 18, 40 | 0, 0 | 0.57, 0.34 | 15.5, 20.8 | 14, 47 |
| `browse` | 19, 20 | 0, 0 | 0.33, 0.32 | 16.1, 19.2 | 71, 5 |
| `ingest` | 504, 268 | 0, 0 | 0.49, 0.28 | 16.8, 21.0 | 37, 342 |
| Draw 90511, which cuts off the leader | 494, 565 | 0, 0 | 0.50, 0.50 | 14.0, 15.9 | 40, 2 |
| Draw 90512 | infinite, 565 | 917,106, 0 | 3.4, 0.21 | 15.3, 17.5 | 28, 123 |
| Draw 90513 | infinite, infinite | 1,337,178, 817,309 | 42.8, 1.2 | 17.8, 21.2 | 163, 279 |

Commit 1d15d76 also ejected a healthy executor in the last. [The journal](the-second-variants-in-a-cell.md) has the runs that led here, and [VARIANTS.md](../docs/developing/VARIANTS.md) each variant's figures on 100 million files.

## What the safeguards against losing data cost

Replies and rounds are now signed, and a decommissioned store is kept until others are durable. Everything below this section was measured
before that. These are three alternating whole runs of `leases`, with its faults, on one 32-core machine:

| | Worst window, ms | Worst restore, s | Cores, with the generator | Refused |
|---|---|---|---|---|
| Commit 1d15d76 | infinite, 42.0, 66.0 | 0.26, 0.19, 1.30 | 15.1, 14.2, 14.2 | 117,556, 0, 0 |
| Commit 633d547 | 23.9, 19.6, 22.0 | 0.34, 0.22, 0.31 | 14.8, 15.0, 14.5 | 0, 0, 0 |

No run had a wrong answer or a false ejection. The safeguards seem to cost up to 5% more processor time. The better tail is no gain of
theirs: the machine's host took more time from every one of the older commit's runs, and that commit has given 19 ms before.

## Aims and results

| Measure | Aim | Result | |
|---|---|---|---|
| `leases` and `browse` on one 32-core machine | 120,000 ops/s; 50,000 expiries/s | 120,000; 53,000 | met |
| Worst window there, with the workloads' faults | 50 ms | `leases` 19 to 20, `browse` 19 to 22, `ingest` 24 to 50. On a slower machine, whole runs: 29, 115 and 121 | **met in 10 runs of 12** |
| Worst window without faults | 20 ms | one machine: 16 to 18, and about 20 even with faults; separate machines 1.8 ms apart: 23 to 38 at best, and far more when their hosts were busy | **met on one machine only** |
| The same with 40,000 real connections | 20 ms | six gateways: 46, 44, 46 and once 913 ms, on machines that gave 30 with few connections | **missed** |
| A lie or a crash to three-way voting | 1 s | 10 million files: at most 0.78 s on one machine, and 0.51 s in 20 kills on separate ones. 110 million, under `ingest`: 1.1, 7.2 and 14.8 s | **missed on large state** |
| Leader, or a gateway, killed | gap under 1 s | 105 and 8 ms, once each | met |
| One hour with 300 ms pauses | no ejection; memory and disk level | no ejection, no refusal; both level | met |
| Expiry lateness | p99 under 100 ms | 13 to 39 ms, after a fixed grace of 50 | met |
| 250,000 leases with one deadline | 2 s; p99 under 50 ms | 99% within 1,535 ms; worst window 34 ms | met, with little to spare |
| An overload of 10 s | refusals, no ejection, normal in 5 s | at 400,000 a second, 1.7 times what it answers: normal after 1 s | met, short of twice the rate |
| A dawdling executor | the rated load holds | it holds; worst window 23 and 38 ms | met |
| Checkpoints and audit | under 10% | 6% of the cell's processor time; 13.5% with the engines' writes (an earlier build) | see [the journal](checkpoint-interval.md) |
| Resync under `ingest` | 1.1 million files/s; p99 under 50 ms | Pebble 1.10, bbolt 1.07, SQLite 0.77 million, Badger not measured; 3 to 65% of seconds over 50 ms | **missed** |
| State four times the memory | no false ejection | 16,500 to 24,000 ops/s; two false ejections, and none after a fix that was not put to the same test | **not shown** |
| Disk a file, at 110 million | 100 and 300 bytes | SQLite 94 to 100, Pebble 103 to 106, bbolt 120 to 137 | met |
| Executor memory | 2 GiB | RSS at most 1,970 MiB over the hour, and 2,045 at 110 million files | met, with none to spare |
| A lone write | p50 under 3 ms | 3.09, 2.78 and 2.94 ms on the slower machine (2.3 to 2.5 on an earlier build); 7 to 9 on machines 1.8 ms apart | **marginal** |
| One cell's ceiling at a p99 of 20 ms | 500,000 ops/s | about 130,000 on a fast network, with an earlier build; it saturates at 220,000 to 260,000 | **missed** |
| Against etcd | 3 times the rate; 50 times the expiries | 3 times in two runs of three; 31 to 52 times | **partly** |

## The baseline

Commit `ab2c5ae2a17b05f0b55368d1c492b9f6f51c0642`, tagged `baseline`, is the first on which `leases` was run to its end with no
violation: `ledgerline-lab run workloads/leases.json --scale 0.1` on one 8-core machine gave 12,003 operations and 5,344
expiries a second, a worst window of 12.9 ms, and three-way voting within 85 ms of the lie and of the kill, on 5.9 cores.

## One machine, against the baseline

A 32-core virtual machine (AMD EPYC) that ran nothing else, the two commits alternating, a fresh seed each time. The runs
last 35 s after the warm-up, which takes in two pauses, the lie and the kill, and skip the final read-back:

```sh
bin/ledgerline-lab run workloads/leases.json --seed $RANDOM --duration 35 --no-verify
```

The present code has its default pool of four variants, and the baseline has three. The three commits below differ only in tests, documents, the simulator and one timeout of the voter's.

| `leases` | Baseline | 6c47c7e |
|---|---|---|
| Operations a second | 97,202; 101,646; 105,288 | 119,888; 120,025; 119,898 |
| Refused | 781,820; 609,373; 479,183 | 0; 0; 0 |
| **Worst window, ms** | ∞; ∞; ∞ | **19.2; 19.6; 19.1** |
| Read p50, ms | 557; 496; 438 | 8.6; 8.6; 8.1 |
| Expiries a second | 43,336; 45,392; 46,918 | 53,062; 53,137; 53,058 |
| Worst restore, ms | 17,189; 16,017; 15,331 | 280; 371; 252 |
| Cores, the generator included | 23.2; 23.8; 23.7 | 16.1; 16.1; 15.3 |

| `browse` | Baseline | a334773 |
|---|---|---|
| Operations a second | 77,854; 83,831; 104,903 | 120,036; 119,981; 120,094 |
| Refused | 1,460,098; 1,250,149; 484,860 | 0; 0; 0 |
| **Worst window, ms** | ∞; ∞; ∞ | **21.6; 19.1; 20.5** |
| Read p50, ms | 766; 672; 457 | 9.0; 8.2; 8.0 |
| Worst restore, ms | 16,669; 24,304; 23,095 | 246; 197; 162 |
| Cores | 22.4; 23.6; 24.7 | 18.4; 16.8; 15.7 |

| `ingest` | Baseline | 1c887e9 |
|---|---|---|
| Operations a second | 90,294; 90,207; 88,760 | 119,943; 119,979; 119,940 |
| Refused | 1,077,456; 1,020,146; 1,106,258 | 0; 0; 0 |
| **Worst window, ms** | ∞; ∞; ∞ | **30.8; 23.8; 49.9** |
| Read p50, ms | 672; 598; 643 | 10.0; 9.5; 9.7 |
| Worst restore, ms | 29,516; 15,759; 26,147 | 753; 414; 522 |
| Cores | 24.6; 24.5; 24.7 | 18.2; 17.3; 17.2 |

Every run of the baseline broke P5, and seven had a false ejection; no run of the present code broke a promise. The machine's host took much time from the first `leases`
run of the baseline, and from the first three runs of `browse`. That is about 7,500, 7,100 and 6,900 operations a second a core. The nine copies' folders
hold 9 to 16% more than the baseline's at the end of a run. Without faults, [three shorter runs](previews.md) of an earlier commit gave 17.9, 16.5 and 15.8 ms.

**Whole runs on a slower machine** (32 Intel cores, idle; the code of 1c887e9) were worse. None had a refusal, a false ejection or a violation.

| | Seed | Worst window, ms | p99 of the run | Worst restore, ms | Cores | Answers checked |
|---|---|---|---|---|---|---|
| `leases` | 23002 | **115** | 18.7 | 336 | 18.6 | 9.2 million, with the read-back |
| `browse` | 1757 | **121** | 25.3 | 263 | 20.5 | 9.2 million, with the read-back |
| `leases`, `--no-verify` | 15572 | 29.4 | 19.3 | 398 | 18.7 | |

Each of the first two had one bad second, apart from any fault, in which the generator itself sent up to 75 and 117 ms late. Every other second of theirs had a p99 of 9 to 40 ms.
The third had three seconds of 119 to 167 ms in its warm-up, just after the fill, with the generator on time. **The cause of neither is known.**

[The journal](one-machine.md) has the steps, and the figures of the builds between.

**Other trials** on the EPYC machine, single runs without a read-back, each from the file of its name in `workloads/` unless a flag is given. None had a violation or a false
ejection. "Host" marks a run from which the machine's own host took much time.

| Trial | Commit, variants | Worst window, ms | |
|---|---|---|---|
| `leases`, `browse`, `ingest` with their faults | 81decab, four | 36.6 (host); 23.4; 41.2 | Three-way voting back in 773, 111 and 483 ms. |
| `leases`, `browse` with `--no-faults --up "--rotate-every 15s"` | 81decab, four | 31.7; 30.3 | **A rotation shows:** 12 to 15 ms in quiet seconds, and up to 30 while the retired store is rebuilt, with single seconds of up to 64. |
| `overload` | 81decab; 99d722b (host), three | ∞ | 1.5 million explicit refusals each, and no unknown outcome. The second after it had a p99 of 41 and 23 ms, and the next ones 12 to 15. |
| `dawdler` | 99d722b, three | 23.4; 37.6 (host) | Nothing refused. |
| `expiry-cliff` | 99d722b, three | 34.3; 33.0 (host) | Lateness had a p99 of 1,535 ms in both, which is a bucket's bound. |
| `resync-under-ingest` | 99d722b, three | **279** | About 0.6 million files a second. The worst seconds were those in which the lab deleted a store at once, which it no longer does; not rerun. |

## Separate machines

Virtual machines (AMD EPYC) joined by tunnels: one of 8 cores for each of Pebble, bbolt and SQLite with its two standbys, three for a monitor and a gateway
each, and one for the generator. A round trip took about 1.8 ms and a lone write 7 to 9, and hosts took back cores at will, so these are single
runs and not comparisons. 10 million files, 40,000 sessions on 6 connections, a fresh seed and 8 to 30 s each. No run that ended had a violation, and
nobody was ejected unless that is said.

```sh
ledgerline-lab fill W.json --config C --state S
ledgerline-lab run W.json --config C --state S --no-faults --no-verify --seed $RANDOM --rate R --warmup 5 --duration 20
```

| Worst window at 120,000 ops/s, ms | `leases` | `browse` | `ingest` |
|---|---|---|---|
| 81decab; the leader's machine lost 3 of its 8 cores to its host | 668 | 1,491 | 165 |
| 81decab; that machine replaced, and the next leader's lost 1 to 2 | 37 | 79 | 65 |
| **9ff27cb** | **23** | **26** | **38** |

Nothing was refused, and in the last row the median wait was 13 to 15 ms. For comparison, the baseline gave 12.4 for `leases` and 17.8 for `ingest` on machines
1 ms apart, and 7c757e5 gave 35 to 196 on a network about as slow as this.

**Faults**, on 9ff27cb under `leases` at that rate, by `kill -9`. With the leader killed the longest gap was 105 ms, and with a gateway 8 ms; once each, and nothing was
refused. Of **twenty kills**, one active every 6 s, three-way voting returned 279, 236, 324, 237, 265, 214, 280, 216, 381, 195, 249, 375, 354, 508, 289, 275, 336,
272, 335 and 279 ms after the ejection. That run had a p99 of 49 ms and a worst window of 121, no refusal, and no violation in 16.4 million answers, its read-back included.

**One hour** of `hour-of-pauses` (81decab, three variants, on machines of 6 and 3 cores), with an active stopped for 300 ms every 10 s: 432 million operations, none
refused, no ejection in the hour or its read-back, and no violation in 436 million answers. The median was 18 ms and the p99 50; 478 seconds had a p99 over 50 ms, and the worst
window 444. From the seventh minute to the end, at a constant 10 million files:

| An active's | Pebble | bbolt | SQLite |
|---|---|---|---|
| RSS, MiB, sampled every 7.5 minutes | 1,843 to 1,853 | 1,935 to 1,970 | 1,630 to 1,710 |
| Folder, MiB: first sample, highest, last | 1,489; 1,500; 1,420 | 1,628; 1,948; 1,514 | 1,421; 1,688; 1,588 |

Two earlier hours, of `leases` with its files growing to 14 million, **went badly**. On 776b708 SQLite's seat was ejected as late in the read-back; slow listings after an
hour's churn are [the likely cause](first-variant-sqlite.md). On 2167347, with the whole cell on three 8-core machines, five healthy seats were ejected as late in the second half, and 3% of
the requests were refused. The stores have been rewritten since, but that layout and a growing tree have not been tried again for an hour.

**The ceiling.** On this network only 30,000 a second held a p99 of 20 ms; on the faster one about 130,000 did.

| Offered | `leases`: worst window, ms | `browse` |
|---|---|---|
| 30,000 | | 14.5 |
| 60,000 | 26 | |
| 180,000 | 35 | 1,507, with 588 refused; on 9ff27cb and 24 connections 96, with 1,747 refused |
| 240,000 | 410 | ∞; 232,000 answered |
| 320,000 | 259,000 answered | 236,000 answered |
| 320,000, on 9ff27cb | 226,000 answered | 222,000 answered, and the generator was late |

The rest are 81decab's. Above its rated load a cell follows its slowest seat, which was Pebble's. Under `leases` at saturation, the worker that executes rounds
used 0.84 of a core there, as it did in bbolt's, and three quarters of that was the serial `Apply`. Under `browse` an active used 3.5 to 5 cores, over 60% of them in `Prefetch`.
No monitor or gateway used more than 1.5 cores. More needs more cells.

**A lasting flood.** By a slip, `browse` was once offered as fast as the generator could send, for 160 s (81decab). After 85 s the leader's link to Pebble's seat overflowed, and **that healthy seat was
ejected as late**; three voted again 1.9 s later. The window on a seat's feed counted a round's writes but not its reads, so it did not protect the link. It counts
both now (664ef47). Why the seat stayed idle after the link returned is a guess, and the flood has not been repeated. The four short runs at 320,000 did not show it.

**40,000 connections**, from six generators to six gateways, with 3 million files and the generators' own collectors off: the worst window was 46, 913, 44 and 46 ms under `leases`, and
112 under `browse`. 36 connections gave 30 there, and gRPC 1,368. Three gateways of four cores were saturated, and gave 3.4 s. [The journal](many-connections.md) has the command and every run.

## Large state

The same network and commands, with an 8-core machine of 32 GB for each of nine executors, and three of 4 cores for the monitors and gateways. `rated_load` is 120,000 throughout.
"Uniform" sets `zipf` and `hot_dir_share` to 0. No run had a violation; none was read back.

**In the page cache** (81decab), though these machines drop pages that go unused. 120,000 operations a second for 15 s, all answered, and nobody ejected:

| Files | 1 million | 10 million | 100 million |
|---|---|---|---|
| `leases`: p99 and worst window, ms | 25; 26 | 24; 25 | 51; 59 |
| `browse`, uniform | 58; 94 | 33; 98 | 87; 104 |
| An active's highest RSS, MiB: Pebble; bbolt; SQLite | 909; 760; 844 | 1,876; 1,907; 1,585 | 1,852; 1,852; **2,068** |
| A store's bytes a file, least and most of three copies | | 102–132; 108–112; 91–92 | 103–106; 120–137; 94–100 |

The last bytes are those at 110 million files, after the `ingest` below. Before the stores were rewritten, uniform `browse` stopped at 104,000 a second there.
The fill made 275,000 files a second. Its **cold writes**, to every 16th file, ran at about 160,000 a second and ejected nobody; Pebble's seat was about 0.1 s behind.

**Resync** at 105 to 110 million files, by `ledgerline rebuild`, under `ingest` at 120,000 a second. Files are counted as half the records copied.

| | Time | Files a second | Each second's p99, ms: median; seconds over 50; worst | Three-way voting back in |
|---|---|---|---|---|
| Pebble's active, 81decab | 97 s | 1.10 million | 32; 10 of 100; 553 | **7.2 s** |
| bbolt's active | 103 s | 1.07 million | 26; 3 of 105; 84 | 1.1 s |
| SQLite's active | 148 s | **0.77 million** | 55; 99 of 152; ∞ | **14.8 s** |
| A SQLite standby, later build, stopped after 100 s | | **0.73 million** | 39; 24 of 91; 105 | |

The ∞ is 61,000 refusals within three seconds, when bbolt's seat stalled while SQLite's new one lagged. The successors were cold, and at this size two of the three missed the 5 s. Before the
rewrite all three [copied](resync.md) 1.1 to 1.2 million files a second. In the first three rows SQLite's active reached an RSS of **2,468 MiB**. The "later build" is ff477a7 with
a3c005f and e1396d7, and [with it](memory-outside-the-heap.md) the peaks were 1,521, 1,824 and 2,045.

**Beyond memory.** Another process held all but 3 GB of each executor's machine, against 10 to 15 GB on disk: 3.4 times the memory for the smallest store, and over 4 for bbolt's.

| Offered 120,000; answered a second | 9ff27cb | Later build |
|---|---|---|
| `leases` | 21,100, with 43,000 of unknown outcome (the memory was still being taken) | 23,700, with 21,000 unknown |
| `leases`, uniform | 21,900; **Pebble's seat ejected** | 19,300, with 75,000 unknown |
| `browse` | 21,900; **SQLite's seat ejected** | 16,500 |
| `ingest` | 23,900 | |

| Later build | Offered | Refused | p50 and p99, ms |
|---|---|---|---|
| `leases` | 20,000 | 0 | 176; 461 |
| `browse` | 20,000 | 14,000 | 557; ∞ |
| `leases`, uniform | 10,000 | 0 | 16; 62 |

The disk sets the rate: each active made 35,000 to 65,000 reads a second, and used half its cores. Few of those were page faults, mostly under 150 a second and briefly 4,500. An overload that meets cold
caches stopped all answers for up to 3.7 s, so set `rated_load` to what the disk can do. Both ejections came ten seconds after the load had stopped, while the seat
was clearing its backlog. e1396d7 [bears with such a seat](overload.md), and the later build ejected nobody, but its seats never fell as far behind. Before the
rewrite, rated at 10,000, the cell answered 21,000 to 34,000 a second and held 20,000 with a p99 of 25 to 110 ms and 2% refused, **so it may have become slower here**.

## Against etcd

Each service in turn, with its generator, on the same 8 cores of an idle 32-core machine (AMD EPYC); 200,000 files, three runs of 664ef47.
[What the mapping leaves out](../peers/etcd/README.md) matters: etcd resolves no paths and checks no permissions, and syncs for each lease that expires.

```sh
taskset -c 0-7 make compare FLAGS="--workload workloads/browse.json --warmup 2 --rates 20000,30000,40000,60000,90000"
taskset -c 0-7 make compare FLAGS="--rates 2000,70000,100000"
```

The figures are p99s in ms. Those in brackets are of a rate that was not held, after which a service is offered no more.

| Offered a second | etcd 3.7.4 | Ledgerline |
|---|---|---|
| `browse`, 20,000 | 141; 142; 105 | 19.6; 15.0; 15.0 |
| 30,000 | (2,769); (1,036); 338 | 16.1; 23.9; 13.8 |
| 40,000 | –; –; (4,063) | 18.4; 16.5; 20.0 |
| 60,000 | | 33.0; 33.5; 31.5 |
| 90,000 | | (52.0); (67.1); (78.3), with 151; 557; 3,087 refused |
| `leases`, 2,000 | 222; 173; 317 | 7.5; 9.5; 7.6 |
| 70,000 | (∞); (∞); (∞) | (∞), with 5,318 refused; 33.0; 29.8 |
| 100,000 | | –; (73.2); (83.5), with 1,969; 2,018 refused |
| Expiries a second at the highest rate held | 627; 706; 595 | 857; 30,754; 30,928 |

**Ledgerline held three times etcd's rate of `browse` in two runs of three**, and twice in the third, each time at less than a quarter of etcd's p99.
The steps are coarse: nothing was tried between 20,000 and 30,000, or between 60,000 and 90,000.

**Fifty times etcd's expiries is not reached on 8 cores.** The two runs that held 70,000 gave 44 and 52 times, but etcd was offered nothing between
2,000 and 70,000, and against its built-in limit of 1,000 a second they give 31 times. The 53,000 that Ledgerline expires on 32 cores are 53 times that limit.

Three earlier runs, of a build with three variants on an 8-core machine, with 8 s of warm-up throughout:

| | etcd 3.7.4 | Ledgerline |
|---|---|---|
| `browse`: highest rate held | 20,000; 20,000; 20,000 | 90,000; 60,000; 90,000 |
| its p99, ms | 28.5; 68.6; 90.6 | 34.8; 117; 32.6 |
| p99 at 60,000, three times etcd's rate | | 27.8; 117; 27.0 |
| p99 at 2,000, ms | 2.6; 6.6; 3.6 | 8.6; 10.6; 9.5 |
| `leases`: highest rate held | 5,000; 2,000; 2,000 | 90,000; 60,000; 60,000 |
| its p99, ms | 729; 76; 89 | 42; 26; 37 |
| most expiries a second, at a rate held | 819; 816; 829 | 39,408; 26,239; 25,994 |

Those held 90,000 of `browse` twice, which the later runs never did; whether the build or the machine made the difference is not known.
At low rates etcd answers reads sooner.

## What to try next

1. **The lone bad seconds** on the slower machine; then **a cold successor on large state.** It must fetch every record from disk while it catches up, with little to spare. A standby may not execute
   requests, but it could keep warm the records that checkpoints change.
2. **The ceiling** is the serial `Apply`. Rounds whose writes touch different directories could be applied side by side, in each variant's own way.
3. **Separate machines** spend most of a request's time in six one-way trips. Sending replies for reads before the journal's sync, and the overlapped sync
   ([journal](overlapped-sync.md)), would each save a little.
4. **40,000 connections** on a real network, where a gateway's machine does not spend as much on its tunnel as on the gateway.
5. **A load limit that learns** what the disk can do, in place of a fixed rating. It has since been [built](one-flow-controller.md), and not measured here.

## Other figures of release 0.5.0

They have not been measured since. Waits are in milliseconds, on 32 AMD EPYC cores unless more is said.

| | Measured | Aim |
|---|---|---|
| Every sync 150 ms slower for 8 s, under `leases` at the rated load on a million files | None refused in two runs. The median write took 635 and 664, and the worst windows were 975 and 995. | None refused |
| 6,000 idle watchers on one gateway, in `TestIdleWatchersReadLittleAndMissNothing` | 13 reads a second, in one run on two cores | Under 2,400 |
| The machine loses a quarter of its processor time, at the rated load on a million files | No refusal or false ejection. The worst window was 54 on `leases` and 258 on a deep tree, in [one run each of an earlier build](the-stand-in.md#what-the-seats-waited-for). When the host withheld a third, one run on that tree refused 543,000 requests. | The load is carried |

[ARCHIVE.md](../docs/using/ARCHIVE.md#how-fast) has the figures of `put`, `get`, `find`, `du` and `verify`.

### Several sites, and slow links

Five machines stood in three sites, with round trips of 30, 70 and 80 ms between them. A client, 10, 20 and 60 ms from those sites, sent 100 requests a second, half of them writes.
The delays were emulated on one busy machine.

| | Measured |
|---|---|
| The median wait, by where the leader and the client's gateway were | 47 to 88 |
| The p99 | 80 to 165 |
| No reply after the leader's site was cut off, in eight cuts | 640 to 850, and nothing failed |

A site that is lost with two seats stops the cell for some seconds, until standbys have taken them. With 600 ms between monitors, simulated leases end up to 2 s late.

Three machines had links of 20 Mbit/s, and one came back after missing 300,000 creates. At 200 requests a second, nothing failed while it caught up. The median wait went from 4.5 to 3.6 and from 2.3 to 2.9 in two runs, and the p99 from 14 to 59 and from 12 to 84.

### Large files

This is one run with a file of 10 GiB, on root's mount with a folder store and a `$TMPDIR` of 256 MiB. The cell, the mount and the client shared 4 cores of a busy machine, on which SHA-256 takes 0.9 s for each GiB
([more runs, with 1 GiB](contents-by-ranges.md#figures)). JuiceFS was not run beside it.

| | Time | Aim |
|---|---|---|
| `head -c 100`, with the blob not in the page cache | 15 to 22 ms | 100 ms |
| The same, just after this machine has read the whole file | 1.9 s | 100 ms |
| Writing it, 1 MiB at a time | 27 s | near SHA-256's 9 s |
| `cat` | 19 s | near SHA-256's 9 s |

### The cache

`scripts/time-mount DIR` times tools on a tree of 415 files, six directories deep. These are medians of three runs on root's mount, with the whole cell
on one machine of 32 AMD EPYC cores ([all the runs, and what limits them](mount-speed.md)). JuiceFS was not run beside them.

| | Seconds | On 0.4.0 | Times as fast | Aim |
|---|---|---|---|---|
| `tar x` | 9.7 | 21.4 | 2.2 | 8 |
| `ls -lR` | 0.65 | 41.1 | 63 | 30 |
| `find -size +1G` | 0.21 | 3.8 | 18 | 30 |
| `git status` | 0.33 | (7.5) | (22) | 30 |
| `rm -r` | 1.5 | (8.1) | (5) | 8 |
| 640 creates of 4 KiB from 16 threads | 1.2 | (7.1) | (6) | Twice JuiceFS on etcd |

Figures in brackets are rough, since the older release was timed on six cores of another, busy machine.

`go test ./test -run '^$' -bench CacheHolders` times a write in a directory that other clients have [cached](../docs/using/CACHE.md). These are milliseconds, on 4 cores of a busy machine.

| Holders | Median | p99 | Aim |
|---|---|---|---|
| None | 2.4 to 2.6 | 7 to 9 | |
| Four, all running | 8.6, 10.9, 13.5 | 18, 25, 34 | 20 more |
| One that died just after its grant | 467, in one run of five writes | | 400 more |
