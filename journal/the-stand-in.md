# A whole cell of 200 million files

## The question

Does one cell carry the rated load on 200 million files, with 4 GiB for each of nine executors and its page cache, and with no `rated_load` or `executor_memory` set by hand?
If not, what stops it? How long do a seat's replacement, a resync and the opening of a store take there?

One machine of 32 cores cannot say. It can run one variant on 40 million files in 1 GiB. But nine copies take 170 GB of disk,
and three seats would share one disk's reads. The smallest cluster that answers it has a machine for each executor, three for the monitors and gateways, and one for the generator.

## The set-up

Nine virtual machines of 8 cores each ran one executor, whose warden was in a memory cgroup of 4 GiB. Three of 4 cores ran a monitor and a gateway each, and one of 8 the generator, with 40,000 sessions.
They were 2 ms apart, through tunnels. **Their hosts withheld up to 3 of an executor's cores and 2.3 of a monitor's**, changing from second to second, so single runs here cannot compare two versions.
The programs were those with faults, and rotations were off. The workloads were the stock ones without their faults. Each run had 10 s of warm-up, and 12 to 30 s after it unless more is said.

```sh
ledgerline deploy cluster.toml --dir D
ledgerline-lab fill W.json --config D/client.toml --state S
ledgerline-lab run W.json --config D/client.toml --state S --rate 120000 --seed $RANDOM --no-verify --json
```

As a control, `leases` on a million files answered all 120,000 a second, with medians of 18 and 25 ms and a worst window of 73. So these machines cannot meet 50 ms at any size.

## The answer is no

Thousands answered a second, of 120,000 offered, or 100,000 without skew. The rest were refused. No answer was wrong, and no outcome unknown. The namespace was not read back.

| Code | `leases` | `browse` | No skew | `ingest` | Healthy executors overtaken |
|---|---|---|---|---|---|
| The variants partly tuned, and a rating of 336,000 | 69, 90 | 98 | 71 | 94 | 0 |
| Tuned, and a rating of 128,000 | 90 | | | | 1 |
| That, with 200 ms of slack in the leader's window, for 50. Not kept. | 90 | | | | 0 |
| Tuned, with both changes to the leader below | 82 | 50 | 82 | 92 | 1 |

`leases` ran for 100 s at 60,000 a second, and for 150 s at 50,000, with no refusal.

- **No stage was saturated.** At about 90,000 a second a seat's machine used 2.4 to 4.7 cores, and made 34,000 to 67,000 reads a second. Its executing worker was at most 53% busy,
  its six planning lanes 54%, and its three reading lanes 73%. The leader's loop was 70% busy.
- The largest item was starting reads through the page cache, at 0.7 to 0.9 of a core. The collector took up to 0.6, with the heap at its limit. [Direct reads](reading-in-batches.md) gained nothing clear.
- **The cell seems to go at the pace of whichever executor is most starved.** In one run a challenger whose host took 2.3 cores lagged, while the holders' planning lanes were a fifth busy.
  Once the cell is short of its rating, the budget waits for the slowest holder or challenger, and a challenger starts cold. This is read from the code and the leader's log, and was not isolated.

## What else it showed

| | |
|---|---|
| The fill | 270,000 writes a second, in 13 minutes. A copy took 17 to 20 GiB. **Six healthy executors were overtaken**, and three voted again in 0.8 to 2.4 s. |
| Six kills of an active, under `leases` at 60,000 | No refusal, and a worst window of 137 ms. In the last five, three voted after 148 to 188 ms. The first was not noted. |
| Opening after a kill, in seconds | `lsm` 2.9 to 4.3, `btree` 3.0 to 6.2, `pagelog` 3.7 to 7.0, `isam` 6.2 to 8.2. After a restart of the whole cell, `isam` was overtaken while it opened. |
| A resync of `lsm` onto an empty disk | 201.6 million files and 25.2 GB in 133 s, or **1.5 million files a second**. `leases` ran at 50,000 from its 37th second, with a worst window of 116 ms. No link broke. With 40 s to go, `status` said 38. |
| Memory | Every executor stayed at 1.6 to 1.8 GiB. |

During the fill `deploy` had rated the cell for 336,000, by all its cores. Within the rating nothing waits for the third seat, which probably explains those six. So the default is now at most 128,000. The fill was not repeated.

## Reads and writes took turns

In an overload the leader made up to 1,430 rounds a second, of some 50 calls. It skipped the gap between rounds whenever a full round was *waiting*, though the window let in only a little.
Spacing them made things far worse, which showed the real fault. One kind could pass the other at the gate only if the window had room for the other's *whole* queue. With a long queue it never had,
so each round took the one or two writes before the next read. Now there must be room only for those that are passed.

These are thousands answered of 400,000 offered: `leases` on a million files, on one machine of 32 cores, with each pair run alternately.

| Pair | First | Second |
|---|---|---|
| Before; spaced rounds alone | 121, 130, 138 | 54, 53, 56 |
| The gate's change alone; both. The host withheld 30% of the time, and 13% in the last run, which overtook a healthy executor. | 113, 127, 99 | 124, 125, 160 |
| Before; both | 176, 203, 137 | 205, 202, 207 |

**The room for those that were passed was not kept.** The bundle that passed did not count its own weight, so it could overfill the window. Heavy bundles could thus keep a light one of the other kind out
for as long as they queued (`TestHeavyBundlesOfOneKindDoNotKeepALightOneOfTheOtherOut`). It now counts itself, as renewals already did. We expected a real cell to refuse the writes, but it refused none before or after,
probably because the gateways' budget keeps the leader's queue short. These ran alternately on 8 cores of a busy machine, and no difference is beyond the noise.

| | Before | After |
|---|---|---|
| Thousands answered of 150,000 offered: `leases` on 210,000 files | 77, 85, 105 | 84, 93, 108 |
| A lone writer's median beside a flood of `Stat`, ms | 34, 23, 28 | 28, 25, 23 |
| The same beside a flood of listings | 98, 85, 103 | 78, 95, 78 |
| Its longest wait there | 1,357, 317, 287 | 1,273, 202, 297 |

## Drawn workloads

Six draws ran once each on 6a87a264, with 10 million files on one machine of 32 cores, for 40 s. Their worst windows were 51 (seed 13517), 57 (10393), 75 (19609), 147 (17227) and 326 ms (16393), and 300549 had 23,270 refusals.
None had a false ejection. Three votes took 2.05 s after an active was cut off, and 1.5 s after early timers.
The lab blamed the cell in 17227. A repeat showed that the lab was wrong: a page may end early after 64 linked files, and it demanded 100 entries.

## The second question

Which rule or stage holds the cell back while none is saturated: the leader's window, its wait for the slowest executor, or a bound inside the seats?
Does the fill still overtake healthy executors at the lower default rating? What do 40,000 real connections cost?
The same cell answers these, with 8 cores for each monitor's machine, so that those are not in doubt.

### With larger machines for the monitors, the same code carried most loads

The code was that of the last row above. The leader's machine used 2.9 to 3.2 cores, two of them in the kernel and its tunnel. So the first set-up's 4 cores, of which the host took up to 2.3,
**were probably its limit, and the guess about the most starved executor was at best a part of it.** These hosts also withheld less: mostly under 0.6 of a core, and at times 2.5.
Each row is one run. The ejections are of healthy executors.

| Load, at 120,000 a second | Seconds | Answered | Medians, read; write | Worst window | Ejected |
|---|---|---|---|---|---|
| The control, `leases` on a million files | 10 | All | 10; 15 | 44 | |
| The fill, at 306,000 a second (a) | 700 | | | | |
| `leases` (a) | 30 | All | 8.6; 13 | 40 | |
| `leases`, just after a restart | 30 | All | 20; 25 | 128 | `pagelog` |
| `leases` | 86 | All | 15; 19 | 73 | |
| `leases`, with four actives killed. Three voted after 120 to 224 ms. | 62 | All | 11; 15 | 94 | |
| `browse` | 36 | All | 19; 20 | 185 | |
| `ingest` | 36 | 104,000 | 63; 53 | Infinite | |
| `ingest`, just after a restart | 56 | All | 19; 23 | 138 | `pagelog` |
| `browse` with no skew | 36 | 96,000 | 142; 121 | Infinite | |
| The same, offered 160,000 | 68 | 87,000 | 214; 209 | Infinite | `pagelog`, while the floor was switched off |

(a) By mistake the limit on memory was not in force, so each executor had 32 GiB. The 5,000 disk reads a second gave that away: with the limit, `leases` makes 60,000.

A seat's machine used 4.3 to 6.3 cores. When all nine executors were restarted at once, two or three holders were overtaken while they opened their stores.

### What the seats waited for

The notes and the settings are in "core: note what the gate and the seats wait for" (1c413581), which the next commit removes. A setting changed every 8 or 10 s within the runs above.

| Setting | Result |
|---|---|
| Eight lanes of reads, for three | Nothing. Each batch took longer, since the processors were the limit. |
| 24 threads, for 8 | Batches of reads were a little quicker, and the clients' waits the same. |
| No floor, in the overload | Up to a fifth more answered, and a healthy seat was overtaken. |
| Half of the prepared calls kept for reads | No read went without a plan. Otherwise a lagging seat had none for a quarter to a half of them. |

Two faults showed in the notes, and both hurt a seat just when it lags.

1. **It was hardly spared any reads.** A seat that was 0.5 s behind had 1,758 bundles waiting, which is all of them. The leader sent it everything whenever the two others had settled no round for 15 ms,
   and busy seats vote in such fits all the time. That exception seemed needless: if the others stall, the third is no longer behind them by the time that it wants more. In the simulator it is now spared 90% of its reads, where it was spared 3%.
   Without any exception, though, it took its lag twice to stand in for a seat that stopped. In the simulator a lag of 300 ms gave a gap of 0.58 to 0.59 s, where it had been 0.32 to 0.35 s.
   One of 420 ms gave 0.74 to 0.82 s, and the leader refuses requests after 0.7 s. So the exception is back, after 150 ms. What that costs under real load was not measured.
2. **Its reads lost their plans**, since the rounds ahead had taken all the prepared calls. Each then waited for the disk by itself. Rounds now leave them room.

These are single alternating pairs with both changes, on a quiet machine of 32 cores, at 120,000 a second on a million files, with one active killed. No run had a refusal or a false ejection.
The state fits in memory, so the gain should be the first change's. The second was not measured by itself.

| The machine loses | Workload | Before: medians; worst window | After |
|---|---|---|---|
| A quarter of each core, in bursts of 2 to 30 ms at real-time priority | Drawn 300549 | 117, 132; 786 | 56, 75; 258 |
| All cores for 25 ms in each 100. The host took a further 7% in the first run, and 1% in the second. | `leases` | 16, 27; 70 | 11, 17; 54 |
| What 16 busy loops take | Drawn 219547 | 57, 59; 340 | 37, 43; 185 |

**Not mended:** the `ingest` that failed fell from 120,000 to about 30,000 a second for its last 7 s, after a holder had fallen behind and got two challengers. That is the floor's quarter.
No note covers those seconds, so it is not known which executor the cell waited for.

## The third question

Do those two changes and the cheaper variants make the cell hold without an ejection? What do a liar, a resync with a second fault, and 40,000 connections cost at that load?
The cell is the same. The last needs more machines for gateways and generators, since one machine has too few ports and one process too few descriptors.

### It carries the three loads, with too little to spare for faults

The code was 546546cf, brought in by a rolling upgrade after the fill. The hosts withheld up to 2.7 cores of a machine. Each row is one run.

| Load, at 120,000 a second | Seconds | Answered | Medians, read; write | Worst window | Healthy executors ejected |
|---|---|---|---|---|---|
| The fill, at 323,000 a second | 660 | | | | None. `lsm` was relieved in the last phase. |
| `leases` | 30 | All | 11; 15 | 86 | |
| `browse` | 30 | All | 19; 20 | 249 | |
| `ingest` | 30 | All | 10; 14 | 78 | |
| `leases`, with five actives killed | 66 | All | 50; 44 | 831 | `lsm`, in the warm-up |
| `ingest`, with a liar and 38 s later a kill. Three voted after 390 and 201 ms. | 90 | **91,000** | 236; 236 | Infinite | `pagelog` |
| `ingest` afterwards, with three copies down | 20 | 105,000 | 101; 81 | Infinite | Both of `pagelog`, as damaged |
| `browse` with no skew at 100,000, beside two resyncs | 20 | 90,000 | 573; 541 | Infinite | |

No answer was wrong. Stores opened after a kill in 2.9 s (`isam`), 5.1 (`lsm`), 5.0 to 5.9 (`btree`) and 4.2 to 8.1 (`pagelog`).

**The liar's run met the end of the disks.** Each had 24 GB for a store of 19 to 21 GB, which is half of what SCALE.md asks for.

- The liar's rebuild never began in the five minutes that were left. Its disk had no room for a second store, and its first must stay until audits have borne out the two that outvoted it.
- The other executors' folders grew. When `pagelog`'s two disks had 1.4 GB free, their wardens ended them, and did so again at each start, so that they could free nothing. They were then taken for damaged and deleted, as SECURITY.md says, and began to rebuild.
- The waits had risen to 0.4 s before any executor was ended, so the disks are not the whole cause. The part of the cold successor, the replays and the hosts was not separated.

Since the cell does not hold through faults, **the run with 2 billion files was not made**.

### 40,000 connections

A new cell had a million files, three machines for monitors and three for executors. Eight generators, with `GOGC=off`, each opened 5,000 connections, and their spares made that 80,000 in all. The load was `leases` at 120,000 a second, for 12 s.

| Machines | Few connections: worst window | 40,000 |
|---|---|---|
| Three of 8 cores for six gateways, and four for the generators | 45 | **59,000 to 65,000 answered**, in three runs, with waits of seconds |
| Eight of 6 or 8 cores for eight gateways, and eight for the generators. Three alternating runs, by the worst generator. | 53, 99, 94 | 45, 55, 65, with no refusal |
| The same, by the median generator | 52, 47, 41 | 42, 51, 59 |

In the first row the gateways' machines used under 4.1 cores, while up to 250 MB waited in their sockets. In the second, at 15,000 requests a second, each of the two processes of a machine's tunnel took 0.5 to 0.7 of a core.
So the first probably met the tunnels' limit of packets, and not the gateways'. That was not proved.

## The fourth question

What does a resync cost under `ingest` when no disk fills, and does the last tuning of `btree` and `pagelog` help or harm? `pagelog`'s needs a new fill. The cell is the same.

### Every load was worse

The code was c82c5785, on the same machines. This time no executor was restarted after the fill. The hosts withheld up to 1.4 cores. Each row is one run, and had refusals.

| Load | Seconds | Answered | |
|---|---|---|---|
| The fill, which had none | 820 | 260,000 | Nobody was ejected. |
| `leases`; `browse`; `ingest` | 20 each | 106,000; 120,000; 108,000 | Medians of 0.4 to 0.7 s. `browse` had 29,000 refusals, and worked off a queue. |
| `browse` with no skew, at 100,000 | 20 | 80,000 | |
| `ingest`, with a resync of `lsm` and a kill | 80 | 104,000 | Three voted after 280 ms. The resync made 3.1 GB in 78 s, or about **320,000 files a second**. A `pagelog` exited, probably ended for its full disk. |

## The fifth question

Was that the code, the hosts, or the lack of a restart? A new fill, and then the same load before and after a restart, and on 546546cf, can tell.

### The cell is at its limit, and the hosts decide

The code was c2954f28, on new machines. The fill made 274,000 files a second, and **a healthy `pagelog` was overtaken** in its last phase. Each row is one run at 120,000 a second.

| Load | Seconds | Answered | Worst window | Most withheld from a seat, in cores |
|---|---|---|---|---|
| `leases`, with no restart | 17 | All | 114 | 0.9 |
| `ingest`, likewise | 17 | 72,000 | Infinite | 3.8 |
| `leases`, likewise, while it was profiled | 12 | 106,000 | Infinite | 1.7 |
| `leases`, after a restart of the executors | 13 | All | 45 | 0.7 |
| The same, with the executors of 546546cf | 13 | All | 614 | 2.3 |
| The same, with the new again. A healthy `isam` was overtaken. | 13 | 117,000, with no refusal | 475 | 1.4 |
| The same, with the old again | 13 | All | 231 | 1.3 |

The two versions cannot be told apart, though these runs could hide a loss of a tenth. The results follow what the hosts withheld: a seat needs 4 to 6.7 of its 8 cores, and has too little left when it loses one or two.
That does not wholly explain the fourth question's runs, where less was withheld.

The heaps are part of it. Without a restart, the seats' were at their limit, with a collection every 0.6 to 1.6 s, and `pagelog`'s collector took 17% of its time. The variants hold up to 1.4 of their 2 GiB, where the contract says half.
Not tried: a larger share of the memory for the heap, and fewer reads of the disk, at about 25 µs each.
