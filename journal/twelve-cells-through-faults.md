# Twelve cells through faults

## The question

Twelve cells last ran on a build that kept to the pace of its slowest seat, and the faults were nearly all in the first cell ([the earlier runs](full-size.md)).

1. Do 2 billion files and 40,000 connections carry 120,000 operations a second on this build, with every answer right, while every cell meets kills, pauses and slow machines?
2. Do they through partitions, slow disks and power loss, which no run of this size has had?
3. What gives way first when the load rises?

One machine cannot say: the nine copies take 1.6 TB. A virtual machine has room for one store of 167 million files, so the smallest cluster has 108 machines for executors.
With 36 for monitors, 12 for gateways and 12 for generators, that is 636 cores. The runs should take 33 minutes, or 350 core-hours.

## The answers

1. **Yes. Nothing was refused or unknown** through nine faults in every cell. The waits still miss the 50 ms.
2. **No answer was wrong, and no confirmed write was lost.** A lost site or slow disks caused refusals in some cells, and sixteen healthy executors lost their seats after power cuts.
3. **The gateways' virtual network,** at 360,000 a second over 40,000 connections. Over 144 connections the seats gave way, from 720,000.

The code was 68d39290, in the build with faults, since only that can be sown. It took 168 virtual machines with 636 cores, for 31 minutes and 327 core-hours. Each run was made once.

| Machines | Cores each | |
|---|---|---|
| 108 | 3, with 12 GB | An executor each. `rated_load` was 40,000 a cell, and rotation was off. |
| 36 | 4 | A monitor each |
| 12 | 6 | Gateways of three cells each |
| 12 | 8 | A generator for each cell, with 3,334 connections and a share of 24 million files in each run |

Each cell had a monitor, a gateway and three executors in each of three sites, with no delay between them. A round trip took 2.2 to 2.5 ms, through a tunnel on each machine.
The hosts withheld 5 to 7% from the mean machine in each run, 12 to 18% at the ninth decile, and 42 to 57% from the worst, a gateway's. [A table](twelve-cells-withheld.csv) has each machine's percentage.

The generators checked 174 million answers under load, and 17 million in reading back all that each of five runs wrote, with a sample of the rest. The lab's checker ran in the first cell during the first two runs.
A checker that shares no code with the lab's recorded 1.9 million more operations in all twelve cells, from the first run to the last. It looked for lost creates, refused ones that took effect, stale reads through another gateway, and overlapping leases. None of them found a violation.

## The faults

Every fault struck all twelve cells at once, at 120,000 operations a second. Times without three votes are the cells' own `restored_ms`. `judge` was not run.

| Fault, on `leases` | Refused; unknown | Without three votes |
|---|---|---|
| A seat is paused for 300 ms | None | No ejection |
| A seat is killed | None | 60 to 127 ms |
| The leader is killed; its successor is paused for 5 s | None | No ejection |
| A seat's machine has a third of its speed in six cells, and a tenth in six, for 25 s | None | Three at a tenth were replaced: 2.1 to 2.9 s |
| The leader's machine, likewise | None | No ejection |
| A seat is paused for 10 s | None | 2.0 s |
| A site's gateways are killed for 10 s; another's are slowed for 15 s | None | No ejection |

No cell went more than 361 ms without an answer.

| Fault, on `ingest` | Refused; unknown | Without three votes |
|---|---|---|
| A site is cut off for 25 s, and clients still reach it | None | 2.0 s |
| All that a site sends is lost for 20 s | **467; 148**, in the three cells that shared the worst gateway's machine | 2.0 s |
| One disk in each cell does 50 operations and 5 MiB a second, for 30 s: eight seats' and four leaders' | None | 2.0 to 2.2 s |
| All disks of a site do, twice | **9,962; 0**, in one case of 24 | **7.1 and 9.2 s** in two cases, and at most 4.7 in the others |
| A site loses power for 8 s | **2,676; 1**, in the one cell that had two seats there. It answered nothing for 3 s. | 2.0 s |
| Every server loses power | 619,000; 122,000. Cells answered again after 7.6 to 11 s, of which about 4 were dark. | See below |
| Every server does, and again 11 s later | 1,060,000; 448,000. Two cells did not answer in between, and were away for 23 s. | See below |

Six standbys were rebuilt during the first of these runs, and all were whole within 275 s. No cell needed an operator, and all ended healthy.
The power cuts dropped the unsynced writes of all monitors, and of the executors of three cells, whose stores were on loop devices. For the other executors they were kills. No machine booted.

### What is not explained

None of these was repeated on one machine, so none has a test.

- **After the three cuts of every server, sixteen healthy holders were ejected as late.** No other fault had been injected in them. In three cases three votes were missing for 5.4 to 6.1 s.
  A store of this size took 3 to 7 s to open, and then replayed. The likely cause is that two seats serve as soon as they are open, and the third is late by then. In one cell two of the seats opened last, and it answered nothing for 4 s after its challengers were executing.
- **A site's slow disks.** A slow seat's successor can be in the same site. In the case of 9.2 s it got the seat, and was ejected 5 s later. In the case with refusals, the first challenger was there, and the log gave `shortfall` as the brake's rule.
  The first power cut took the monitors' logs of the two long cases.
- **Three holders were ejected in the climbs, with no injected fault.** One had lost a quarter of its processors. One waited for its loop device for 37% of the time, at 15,000 a second. One "owed a reply" while the gateways' tunnels were full, with half of its machine idle.

## More load

Each step of `leases` lasted 15 s. Both times the cells were back to their usual waits within 15 s of the return to 120,000.

| Over 40,000 connections: offered, thousands a second | 180 | 240 | 300 | 360 | 480 |
|---|---|---|---|---|---|
| Answered | 180 | 239 | 300 | 346 | 383 |
| Refused; unknown, thousands in all | 0 | 0 | 0 | 9; 14 | 404; 549 |
| The median read; write, ms | 18; 22 | 19; 23 | 22; 26 | 58; 63 | 1,712; 1,655 |

At the last step the one thread of the tunnel took 0.9 to 1.0 cores on eleven of the twelve gateways' machines, and the seats were 37% idle. Requests that wait in the network cannot be refused in time, which is the likely reason for the unknown outcomes.

| Over 144 connections | 360 | 480 | 600 | 720 | 900 | 1,200 |
|---|---|---|---|---|---|---|
| Answered | 359 | 480 | 599 | 712 | 876 | 1,105 |
| Refused, thousands in all | 0 | 0 | 0 | 102 | 383 | 1,267 |
| The median read; write, ms | 16; 21 | 17; 22 | 18; 24 | 20; 26 | 28; 34 | 58; 66 |

No outcome was unknown. Four cells refused, and their logs mostly named `above_rating` and one seat. The other eight did about 100,000 a second each on three cores, so their limit was not found.

## Where the time goes

`scripts/observe` sampled every machine each 2 s. *Ours* is Ledgerline's processor time, and *sending* all other, which is mostly the tunnel's. *Disk* is idle time with a request outstanding.

| Phase | It took | The limit, and how it is counted | Half; 90%; the last | The mean machine, in % of its cores | Why the last were last |
|---|---|---|---|---|---|
| Sowing 108 stores | 480 s | 70 s: 0.8 million files a core-second, on three cores | 189; 267; 480 s | Ours 38, sending 5, disk 3, withheld 4, idle 49 | A `btree` lost half of its cores to its host. The last, a `pagelog`, lost a tenth and was 40% idle, for no known reason. The load began without these two. |
| `leases` before the first fault | A read 14 ms and a write 18. The p99 of the median second was 69. | 6 and 10 ms: five and seven hops of 1.25 ms, and two syncs of 0.5 | | A seat: 29, 15, 3, 4, 49. A leader: 24, 28, 5, 8, 35. A gateway: 18, 24, 0, 12, 46. A generator: 19, 7, 0, 13, 62. | A slower machine. The three cells of the worst gateway's machine had a p99 of over 220 ms in their worst second, and eight of the others under 100. |
| All of `leases`, with its faults | 13 and 18 ms; 103 and 105 at the p99; **1,655 in the worst window** | The same | | Within 3 points of those | A fault. When the gateways were killed, one generator's tunnel was full for 2 s and passed a tenth of its packets. The worst gateway's three cells had 0.7 to 1 s, and the other eight at most 120 ms. |
| `ingest` before the first fault, beside six rebuilds | 17 and 19 ms; 117 and 97 | The same | | Over the whole run, a seat: 32, 15, 5, 5, 44. A leader: 22, 25, 4, 9, 40. | Not traced |
| Reading `leases` back | 26 s | Not counted | 20; 24; 26 s | Not measured | The last generator lost a third of its cores. |
| 1.2 million a second | 58 and 66 ms | 6 and 10 ms | | A seat: 60, 16, 2, 2, 20. A leader: 25, 23, 3, 12, 37. | More work than some seats could do |

Inside the first cell, before any fault, a traced write took 11.1 ms on average: 5.5 in three hops, 4.0 in the commit, 0.9 in the seat and 0.8 at the leader. The slowest 1% took 22, of which 16 were hops. A read took 8.0, and 22.
So the machines mostly waited for the network, and the long waits probably arose between the clients and the gateways.

## What it does not show

- A lie, a lost disk, a boot, or a distant site at this size.
- The whole load on one cell of this build, or one cell of 2 billion files.
- All files in use: each run drew from 286 million, with a Zipf skew.
- A run of over five minutes, files with locators, or a real network.
