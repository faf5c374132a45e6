# The brief at its full size

## The question

Does a cluster hold 2 billion files, 40,000 connections and 120,000 operations a second, through a lie, kills, a lost machine and a resync of everything?
Where does the time go then, and what gives way first when the load rises?

One machine cannot say. Nine copies of 2 billion files take 1.6 TB, and 40,000 clients need more ports than one address has.
A virtual machine here has 24 GB of disk free, so the smallest cluster has twelve cells of 167 million files, with a machine for each executor.

A rehearsal with two such cells comes first. It must show how long sowing takes, that two cores carry a cell's twelfth of the load, and that the scripts work on separate machines.

## The rehearsal

Two cells of 167 million files ran on 40 virtual machines with 216 cores, for 28 minutes and 104 core-hours. The code was 1270936f.
**Their hosts withheld 10 to 25% of the processors on average, and up to half from single machines.** A message took about 3.3 ms from one process to another under load.

**Two starts were lost, by our own fault.** One store of eighteen took 456 s and was still not sown, where half took 258. `inject` then stopped every machine, since the cluster was not whole.
A store that is stopped while it is sown begins again, which spoilt the second start too. `inject` now goes on without the last standbys, and `--again` keeps an earlier start's data.

| `leases` on the first cell, with 36,000 connections | Answered a second | A seat's cores: at work; waiting for the disk | Its reads of the disk a second |
|---|---|---|---|
| Just after the stores opened, with faults | **14,000** of 120,000 | 1.4; 1.9 | 5,500, at 2 to 33 ms each |
| After `cat` had read each store, which took 9 to 57 s; no faults | All but a few dozen requests | 4.0; 0.1 | 1,700 |

**The limit was a cold page cache, with 28 GB of memory free beside a store of 14.** A store is dropped from the cache whenever it opens, and came back one block of 4 KiB at a time.
These disks gave 1,700 to 28,000 such blocks a second, and 200 to 3,000 MB/s in order. So every executor now [reads its store in order](cold-successors.md) after it opens.

It showed three more things.

- **The lab was a large part of the load.** Each `inject` and each generator asked every gateway for every cell's status 40 times a second. That took 0.2 cores on each machine, and 0.4 on a gateway's.
  At the full size it would have been a million questions a second. Those that judge nothing now ask the first cell every 10 s, and just before a fault.
- **One thread could not send 15,000 packets a second**, so some generators fell seconds behind. With over 1,000 connections there is now a thread for each 5,000 a second.
- **Two cores and 8 GB do not carry a twelfth of the load.** The second cell refused a tenth of 10,000 a second, beside a resync. Its leader had 0.4 cores idle, and its seats waited for 5,200 reads a second. The run has three cores and 12 GB.

## The first run

**It held 2 billion files and 40,000 connections, and no answer was wrong. It missed the aims for refusals, waits, false ejections and resyncs.**

The code was 7c9a2522, and the programme [scripts/full-size.json](../scripts/full-size.json). It took 176 virtual machines with 684 cores, for 30 minutes and 340 core-hours.
Their processors were of several kinds. The hosts withheld 2 to 10% from the mean machine, and up to 60% from single ones. All traffic went through a tunnel on each machine, with a least round trip of 2 ms.

| Machines | Cores each | |
|---|---|---|
| 12 | 8 | The first cell's monitors and executors |
| 132 | 3 | Those of eleven other cells |
| 8; 16 | 6; 5 | The first cell's gateways; the others', five or six to a machine |
| 8 | 8 | Generators |

### Where the time goes

`scripts/observe` sampled every machine each 2 s, and traced two cells' messages each 7 s. `scripts/time-spent` and `ledgerline-lab stages` made these figures from that.
*Ours* is Ledgerline's processor time, and *sending* the tunnel's. *Disk* is idle time with a request outstanding.

| Phase | It took | The limit, and how it is counted | Half; 90%; the last | The mean machine until then, in % of its cores | Why the last were last |
|---|---|---|---|---|---|
| Sowing 108 stores of 167 million files | 437 s | 70 s: 0.8 million files a core-second, on all three cores | 263; 337; 437 s | Ours 41, sending 9, disk 2, withheld 5, idle 43 | `lsm` and `pagelog` load on about one thread. Four of the last five also lost half a core to their hosts. |
| 120,000 a second on one collection, until the leader's kill | A read 36 ms and a write 50 at the median, and both 100 at the p99 of the median second. The worst seconds had 450. | 5 and 8 ms: five and seven hops of 1 ms, and two syncs of 0.5 | | A seat: ours 44, sending 9, disk 2, withheld 2, idle 43. The leader: 20, 20, 1, 3, 56. A gateway: 18, 26, 0, 7, 48. | Waiting for others. The slowest 1% of traced writes took 92 ms: 46 in three hops, 16 in the commit, 28 in the seat and 2 at the leader. The typical one took 35: 14, 8, 8 and 2. |
| The same, after that kill | **14 s in which 70% were refused** | 0.5 s, for the election | | A seat: 21, 8, 1, 2, 68 | A fault, and then the flow controller, which held the cell to a quarter of its rating. |
| The load spread over twelve cells, beside the resyncs | From the four generators that kept time: 48 and 55 ms at the median, 279 at the p99, and a worst window of 942 | The same | | A small cell's leader: 31, 39, 1, 8, 21. Its seats: 31, 14, 2, 6, 47. A generator: 53, 16, 0, 6, 25. | Hops and the commit again. In the second cell the slowest 1% of traced writes took 113 ms: 49 in hops, 48 in the commit and 15 in the seat. |
| Resyncing a copy of every cell, 20 GB each | **One of twelve did not end** | 70 s, as for sowing | 298; 605 s; never | One that took 298 s: 34, 26, 2, 5, 34 | They waited. The budget for bulk transfers probably took a starved follower for a crowded link, as it does on one machine. That cell's copy made 0.1 MB/s, and its machine was 54% idle. |
| Reading back, from 96 generators | 129 s | Not counted | 101; 123; 129 s | A small cell's leader: 30, 42, 0, 11, 16. Its seats: 32, 16, 1, 5, 45. | Not traced. Seats changed in most cells meanwhile. |

**The machines mostly waited, and for the network.** A hop took 5 to 6 ms, where the rehearsal's took 3.3. So did these three, which are ours:

- **A cell at rest was most of a loaded one.** With no load, a small cell's leader sent 7,800 packets and 18 MB a second, and took 0.8 cores, and its tunnel 1.0. Under load those were 9,700, 27, 0.9 and 1.2. In the rehearsal, with a fifth of the machines, it had sent 2,300.
  Every warden links to the monitors of every cell, so this grows with machines times cells.
- **The flow controller**, after the leader's kill.
- **The budget for bulk transfers**, which was new that day.

### Against the aims

| Aim | Found |
|---|---|
| No wrong answer, and nothing missing | Held. 87 million answers were checked under load, and 12 million in the reading back, of all that the two main runs wrote and a sample of the rest. The checker beside the load checked 415,000 more. |
| 120,000 operations and 50,000 expiries a second on one collection, from 40,000 connections, with no refusal | Held for 149 s, through a pause, a kill, a lie and another kill. Then the leader was killed, and 1.25 million requests were refused and 2,367 ended as unknown. |
| The same, spread | **Not shown.** Four of the eight generators' machines ran out of processor time, and sent up to 10 s late. Their requests had 0.9 million refusals and 5.4 million unknown outcomes or time-outs. The other four had none, at 60,000 a second in all. Six of the 96 generators also failed to connect in time, and were started again 90 s late. |
| A worst window of 50 ms | Missed in both. A median write took that long. |
| Three votes within 5 s | Held for each injected fault: 209 to 489 ms for three kills and a lie, 687 for the leader, and 2,452 for a machine that was lost during a resync. |
| No false ejection | Held under the rated load. **The reading back caused 23**, in ten of the small cells, and three votes took up to 7.6 s. It is a flood of listings from eight generators with an administrator's key, whose replies [filled the links to the gateways](replies-that-fill-the-links.md). The overload below caused one more. |
| A resync of everything in 20 minutes | Eleven copies took 246 to 605 s. The twelfth would have taken days. |

The liar's own rebuild never began, since its disk had no room for a second store (J74). A killed executor opened its store in 5 to 12 s.

### More load

The last run raised the rate every 20 s, over all twelve cells, from 24 generators.

| Offered, thousands a second | 120 | 160 | 200 | 260 | 340 |
|---|---|---|---|---|---|
| Answered | 119 | 152 | 173 | 201 | 240 |
| The generators' send lag, p99 of the median second, ms | 3 | 5 | 24 | 337 | 1,290 |

There were refusals at every step, and we did not find out where the first steps' came from. **What gave way was the generators' machines and their tunnels**, at about 18,000 packets a second each way, with 0.6 cores of 8 idle.
The small cells' seats still had 1.2 cores of 3 idle, and their busiest worker was under half busy. So this found no limit of the cells.

### What it does not show

- One cell of 2 billion files, or files with locators. The first cell's copies fitted in memory, and the others' nearly did.
- All files in use. The run on one collection drew from 70 million, and the spread one from 842 million, with a Zipf skew.
- Any workload but `leases`, or a real network.

### What has changed since, and what stands in the way

[The second run](#the-second-run) had all of these.

| Cause | Change | On one machine |
|---|---|---|
| Retries after an election kept the floor at a quarter | [They get no loan](refusals-that-feed-themselves.md). | 77,000 refusals in 14 s before, and none after |
| Jitter was taken for a queue | [A trial](bulk-transfers.md#a-trial-tells-jitter-from-a-queue) shows which delays remain without transfers. | Beside a stalling follower a rebuild did 18% in 40 s, and now takes 5 to 17 s. |
| Large replies queued for a second on the links | [Gateways keep that queue short, and the slowest link is spared](replies-that-fill-the-links.md). | 9 and 12 ejections in a reading back over limited links before, and none after |
| Every warden talked to every cell | [One with no node there reports rarely](machines-without-a-node.md). | 10 packets a second on each such link before, and 0.7 after |

The median waits are six or seven times the limit, and most of that is the hops: 5 to 6 ms each, against a least 1. Two thirds of a small cell's leader went to wardens, so the last change should shorten them. The rehearsal's 3.3 ms gave a write's p99 of 46 ms inside the cell,
so 50 ms at the client is unlikely on these machines. A second run needs sixteen machines for its generators.

## The second run

The first run left four questions that one machine cannot answer.

1. Does the cluster carry the rated load when that is spread over twelve cells? The generators did not.
2. Does it refuse nothing when the leader is killed, now that retries get no loan?
3. Does every resync end within 20 minutes on hosts that stall, and do small cells keep their seats while they are read back?
4. How much of a hop's 5 to 6 ms was the wardens' traffic?

The cells are the same, since their disks allow no fewer. The generators get sixteen machines in place of eight.

**Spread over the cells, the load was carried. On one collection it was not, and that was worse than in the first run.** No answer was wrong in either.

The code was cec2ddb4. It took 184 virtual machines with 748 cores, for 31 minutes and 385 core-hours.
**The hosts were busier than the day before.** They withheld 6 to 19% from the mean machine of each job, and up to two thirds from single ones. From the first cell's seats they withheld 14%, where they had withheld 2.

### Where the time went

The method and the words are those of the first table.

| Phase | It took | The limit | Half; 90%; the last | The mean machine until then, in % of its cores | Why the last were last |
|---|---|---|---|---|---|
| Sowing 108 stores | 808 s | 70 s | 210; about 360; 808 s | Ours 35, sending 5, disk 2, withheld 9, idle 50 | The last was a `btree` standby that lost a fifth of its cores. The load began without it. |
| 120,000 a second on one collection | **80,000 were answered, after 2 s at the median** | 5 and 8 ms | | A seat: ours 38, sending 6, disk 2, withheld 14, idle 39. The leader: 16, 13, 1, 7, 62. A gateway: 29, 30, 0, 12, 30. | Waiting for the slowest seat, in the gateways' queues. Inside the cell a traced write took 46 ms, and 89 in the slowest 1%, of which 62 were in the seat. |
| The load spread, beside the resyncs | A read 23 ms and a write 27 at the median. For 15 of 16 generators' machines the p99 was 191, and the worst window 373. | The same | | A small cell's leader: 29, 30, 1, 11, 28. Its seats: 30, 13, 3, 11, 42. A generator: 29, 7, 0, 17, 46. | Waiting for machines that their hosts had stopped. In the second cell the slowest 1% of writes took 120 ms: 77 in three hops, 35 in the commit, 6 in the seat and 3 at the leader. The typical one took 27: 14, 9, 2 and 2. |
| Resyncing a copy of every cell | 649 s | 70 s | 218; 624; 649 s | One that took 218 s: 30, 19, 2, 21, 28 | A slower machine. The four that took over 450 s lost 0.9 to 1.6 cores of three to their hosts, and had under 0.6 idle. |

### The answers

1. **Spread, the cells refused nothing that was sent on time,** through a kill, a lost machine and twelve resyncs. Fifteen generators' machines sent 112,500 a second with no refusal and no unknown outcome.
   The sixteenth lost 40% of its processors and sent up to 10 s late. It had all 23,573 refusals and 53,960 unknown outcomes, which were 0.17% of the run.
2. **Not answered.** The cell was already refusing when its leader was killed. The watcher saw three votes again after 4.2 s.
3. **Every resync ended, in 158 to 649 s, and the reading back ejected nobody.** But five healthy holders were overtaken at other times, two as the spread load began and three in the climb.
   Each was losing 1.3 to 2.0 of its three cores to its host, and had under 0.7 idle. Their successors voted within 1.4 to 4.995 s. After an injected fault three votes took 0.2 to 4.2 s.
4. **A cell at rest now sends under half the packets, and a hop is hardly quicker.** A small cell's idle leader sent 3,500 a second, down from 7,800. A hop took 4.5 ms under load, against 5 to 6. The median write went from 55 to 27 ms.

The climb found no limit of the whole again. Nearly all of its refusals were in cell 3, which lost two holders meanwhile.

| Offered, thousands a second | 120 | 160 | 200 | 260 | 340 |
|---|---|---|---|---|---|
| Answered | 120 | 160 | 193 | 254 | 331 |
| Refused or unknown: in cell 3; in the other eleven | 0.6; 0 | 0; 0 | 6.8; 0 | 3.4; 1.1 | 8.4; 1.7 |
| The median write, ms | 32 | 37 | 42 | 41 | 50 |

### Why one collection failed

The queue began to grow in the first second at the rated load, before any fault. From then on the cell's rate followed what the host left to its slowest seat:

| Seconds | Answered, thousands a second | The slowest seat | Cores of 8 withheld from it | Its reads of the disk a second | The serial stage: its; the others' |
|---|---|---|---|---|---|
| 40 to 50 | 118 | `pagelog` | 1.4 | 8,300 | 65; 53, 79% |
| 90 to 100 | 95 | `lsm` | 0.5 | 10,400 | 64; 42, 60% |
| 130 to 140 | 53 | `lsm` | 3.8 | 2,800 | 40; 25, 35% |
| 190 to 200 | 56 | `btree` | 3.7 | 3,700 | 56; 22, 38% |

So the two faster seats had room, and the cell held them to the pace of the third. That is [the floor](one-flow-controller.md), which puts three votes before throughput.
A challenger was named twice. One took over only when the holder was killed, and the other was sent back. The second row fits the host less well than the disk.

- **The stores were partly cold.** Eight minutes in, the three running executors that had never been restarted held 54 to 87% of their stores in the page cache, with gigabytes free.
  These machines' kernels run a reclaimer of idle pages, which is the likely cause, and a store is warmed only when it opens. A successor made 12,000 to 23,000 reads a second. We did not try warming it again.
- **We did not run the first run's code on these machines**, so a regression between the two is not ruled out. The new limit on large replies is unlikely to be one: in a small run of `leases` only 3 replies of 90,000 were large.

### What stands in the way

- **The waits.** A write makes seven hops, and on these machines each takes 4.5 ms, and 25 in the slowest 1%. So 50 ms at the p99 needs machines with their own cores and a real network, which we have not had.
- **One slow seat slows the cell, and a cold standby cannot relieve it.** A standby should keep its store warm, and a challenger that is healthy should be tried before the cell refuses. [One cell again](#one-cell-again) has what came of that.

## One cell again

One cell of 167 million files, on machines of its own, refused a fifth of the rated load whenever a seat's machine was slow. With no stage full, a read took 34 ms and a write 44.
One machine cannot answer these, since it has no network, no room for nine such stores, and a kernel that reclaims nothing while memory is free.

1. Which stages have those 34 ms, and how much of them is the network alone?
2. Why does a seat read 45 MB/s from a store that fits in its memory? Does a store stay warm if it is read again and again, and what does that gain?
3. What holds a rebuild to 380,000 files a second?

A second run, on the code that is changed for slow machines, then asks whether the cell refuses anything through faults and slowed machines, and what gives way at a higher load.
Each executor needs a machine of 8 cores, and 40,000 connections need eight gateways and eight generators.

### The first of these runs

**On quiet machines the cell carried the rated load through a kill, and a read took 18 ms and a write 27. One seat's slow machine still made it refuse 828,000 requests.** No answer was wrong. Nothing was read back.

The code was ca4cafae. It took 28 virtual machines with 194 cores, for 19 minutes and 60 core-hours: nine executors on 8 cores and 32 GB, three monitors on 6, eight gateways on 5 and eight generators on 8.
Each run drew from 40 million of the files. Every figure is from one run. The hosts withheld 2 to 9% from the mean machine of each job, and up to 46% from one.

*The limit* is counted from the network as it was. `scripts/observe` timed the kernels' own round trips beside the load: 2.1 to 2.5 ms between servers, and 3.5 from a gateway, whose tunnel carried 12,000 packets a second.
So a hop takes 1.2 ms at least, or 1.75 to or from a gateway. A read has four of the latter and one of the former, and a write also Raft's round trip and two syncs of 0.7 ms.

| Phase | It took | The limit | Half; 90%; the last | The mean machine until then, in % of its cores | Why the last were last |
|---|---|---|---|---|---|
| Sowing nine stores | 290 s | 26 s: 0.8 million files a core-second, on 8 cores | 254; 290; 290 s | Ours 20, sending 2, disk 2, withheld 2, idle 76 | More work for one thread: `lsm` and `pagelog` load on 1.1 and 1.4 cores, and `isam`, which took 146 s, on 2.5. |
| `leases`, 40,000 connections, a kill | A read 18.3 ms and a write 26.8; 54 and 64 at the p99. None refused. Three votes after 220 ms. | 8 and 12 ms | | A seat: ours 34, sending 8, disk 1, withheld 2, idle 53. The leader: 21, 20, 1, 7, 49. A gateway: 18, 30, 0, 6, 47. | The network. The slowest 1% of traced reads took 30 ms, of which 23 were in three hops. |
| The same over 16 connections | 13.5 and 20.7 ms; 35 and 42 | 5 and 8 ms, with hops of 0.95 | | A seat: 35, 6, 2, 1, 54. The leader: 18, 17, 1, 4, 58. A gateway: 5, 9, 0, 1, 85. | The same |
| `ingest`, 40,000 connections | **828,000 refused**, all in 35 s. Otherwise 18 and 26 ms. | 8 and 12 ms | | The slow seat then: 42, 1, 1, **43**, 12. The quiet one: 38, 8, 2, 2, 48. | A slower machine, and waiting for it. See below. |
| A rebuild of `lsm` beside the load | 202 s, or 830,000 files a second | 26 s | | 20, 8, 2, 1, 70 | One worker loads the store, and it was 87% busy. |

| A typical request of `leases`, in ms | A read | A write | Over 16 connections |
|---|---|---|---|
| From the client into a bundle, and its reply back: the rest of the whole | 7.5 | 7.8 | 4.2; 3.8 |
| Three hops inside the cell | 7.6 | 7.4 | 5.7; 5.6 |
| At the leader, waiting for a round or a placement | 0.9 | 2.1 | 0.7; 2.3 |
| The commit | | 4.9 | 4.2 |
| In the second seat to answer | 1.3 | 4.0 | 1.9; 4.3 |

1. **Most of the 34 ms was the machines of that day.** Here four fifths of a read are hops, and each takes about twice the kernels' own. A packet is what costs: a gateway's tunnel took 1.5 cores, and the gateway 0.9.
   What is ours is the spacing of bundles and rounds, and the queues in a seat, where a round's work is under 2 ms.
2. **The disk reads were the kernel's reclaimer,** and [stores now stay warm](stores-stay-warm.md). That hardly moved the typical wait.
3. **A rebuild was held by the one worker that loads the store,** and not by its pacing: `lsm` spent 45% of its time in `Load`, and 12% in filling its live tables.

**The slow seat** came by itself. Its host withheld 3.5 of its 8 cores for 40 s, and 1.8 from a second seat. The cell slowed to 82,000 a second, which kept that seat's lag at 70 to 320 ms, and so short of *behind*.
No challenger was named for 38 s, while four standbys were idle on quiet machines. The one that then was took over in 2.2 s, and the refusals ended.

**More load.** The cell answered 150,000 a second after 20 and 29 ms, and 180,000 after 23 and 32. At 220,000 the one thread of each gateway's tunnel was full and lost packets, and 629,000 requests ended as unknown. The seats still had 2.8 idle cores, and nobody was ejected.

**What each variant's profile says,** as shares of a seat's processor time under `ingest`:

| Variant | Reads | Plans | Execution | The store | What should change |
|---|---|---|---|---|---|
| `lsm`, while it lagged | 7% | 49% | 13% | 11% | It runs each write ahead as a guess, which is 29% of its time. On `leases` it took 3.9 cores where the others took 2.4 to 2.7, so it is the first to lag. It should guess less when it is short of cores, and load on several threads. |
| `btree` | 35% | 17% | 16% | 11% | Fetching for plans is 23%, and a third of that is system calls for cached pages. |
| `isam` | 30% | 20% | 20% | 7% | Its look-ahead is 13%, most of it waiting for memory. Nothing stands out. |
| `pagelog` | 21% | 21% | 14% | 21% | Its store's upkeep, and 12 GB of memory beside the largest store. It should load on several threads too. |

### The second of these runs

**With the changes for slow machines, the cell refused nothing at the rated load and ejected no healthy executor, on noisier machines. A typical read took 16 ms and a write 22, where the aims are 10 and 18.**
No answer was wrong in 84 million, and the three runs at that load were read back.

The servers' code was that of 291d7f6d, but for one reply to `export`. The programme was [scripts/one-cell.json](../scripts/one-cell.json), and its first run was also played with [a standing challenger](a-standing-challenger.md), on the same stores.
The machines were as before, for 23 minutes and 70 core-hours. Each run drew from 31 million of the files. The hosts withheld 5 to 18% from the mean machine of each job, and **63% from one gateway throughout**.
That gateway's clock was also 0.12 s off, so `judge` gave no verdict. The ejections and their times below are from the monitors' logs.

*Slowed* means that all of a machine's processes ran for 2 ms in each 6, for 25 s. That leaves its tunnel and its disk as fast as they were.

| Phase | It took | The limit | Half; 90%; the last | The mean machine until then, in % of its cores | Why the last were last |
|---|---|---|---|---|---|
| Sowing nine stores | 246 s | 26 s | 162; 246; 246 s | Ours 18, sending 2, disk 1, withheld 7, idle 73 | `lsm` loads on one thread, and the last copy lost a core to its host. |
| `leases`: a pause, two kills, the leader's kill, a seat's machine slowed and then the leader's | A read 15.9 ms and a write 21.6; 138 and 146 at the p99. **None refused or unknown.** | 8 and 11 ms, counted as before | | A seat: ours 31, sending 7, disk 1, withheld 13, idle 46. The leader: 22, 17, 1, 5, 53. A gateway: 18, 25, 0, 14, 43. | Most likely the slow gateway. It kept 5% of the writes, which waited 52 ms in it against 19 elsewhere, and its round trips took 22 ms, or 132 at the p99. |
| The same, with a standing challenger | 18.3 and 24.6 ms; 151 and 158. None refused or unknown. | The same | | Each of four that execute: 30, 7, 1, 9, 51. The leader: 22, 17, 1, 7, 52. | The same, and a generator that lost up to 65% of its cores. |
| `ingest`: a rebuild, a seat's machine slowed, a lie | From seven generators, 17.5 and 22.8 ms; 160 and 170. None refused or unknown. | The same | | A seat: 39, 7, 1, 15, 36. The leader: 20, 16, 1, 5, 55. | A slower machine: the eighth generator lost 5 of its 8 cores and sent up to 1 s late. **It had 6,973 refusals and 12,768 unknown outcomes.** |
| The rebuild of `lsm` in that run | 181 s, or 920,000 files a second | 26 s | | 18, 11, 2, 10, 59 | Its one loading worker was 86 to 89% busy, and 128 s were in the variant's `Load`. |

| A typical request of `leases`, in ms: the first run; this one | A read | A write |
|---|---|---|
| From the client into a bundle, and its reply back: the rest of the whole | 7.5; 6.8 | 7.8; 7.5 |
| Three hops inside the cell | 7.6; 6.7 | 7.4; 6.5 |
| At the leader | 0.9; 0.4 | 2.1; 1.0 |
| The commit | | 4.9; 3.1 |
| In the second seat to answer | 1.3; 1.2 | 4.0; 2.6 |

The machines differed, so only the stages that are not hops compare well. Those gained by shorter gaps between rounds, for which the leader sent 14,100 packets a second in place of 9,800. In calm seconds the whole took 13 and 17 ms.

| Fault | Cold challengers | A standing challenger |
|---|---|---|
| A seat is killed | Its successor was seated after 116 and 168 ms | In the same round |
| The leader is killed | Another led after 24 ms | 32 ms |
| A seat's machine is slowed, on `leases` | That `btree` seat just kept pace, and stayed | It fell behind by degrees, and was overtaken after 9.8 s |
| The same on `ingest` | A challenger was named after 0.8 s, and seated after 3.2 | Not run |
| The leader's machine is slowed | It led for 16 s more. Median writes took 31 to 40 ms meanwhile. | It led throughout, and they took 33 to 64. |
| A lie | The successor was seated 261 ms after the ejection. The liar's rebuild began within 2 s, and was at 98% after 210. | Not run |
| A standby's cores; the leader's MB/s | 0.6; 101 | 2.4 for the one that executes; 119 |

So the standing challenger saved a seventh of a second at a kill, for two cores and a sixth more of the leader's traffic. Except just after a restart, stores stayed 96 to 100% cached, and a seat read 5 MB/s.

**More load,** over 64 connections so that the gateways' tunnels would not fill first. The liar's rebuild went on beside it.

| Offered, thousands a second | 160 | 200 | 240 | 280 | 320 |
|---|---|---|---|---|---|
| Answered | 160 | 200 | 238 | 228 | 189 |
| The median read; write, ms | 11 to 18; 16 to 27 | 13; 19 | 15 to 48; 22 to 71 | | |
| Cores withheld from the mean seat | | 0.2 | 0.5 | 0.8 | 1.6 |

**What gave way was the `lsm` seat,** which took 4.4 cores and lost 1.2 to its host, while the others took 3.2 and 3.6. Above its rating the cell waits for its slowest seat, and its log named that rule and that seat.
It refused 2.7 million requests, left 5 unknown, and ejected nobody. It answered less at the highest step, and we cannot say how much of that was the hosts'.

### What stands in the way now

- **The network, for the typical wait.** Of a read's 16 ms, 1.6 are spent at the leader and in the seat. The rest is five hops and the gathering of a bundle, and the kernels' own round trips account for 8.
  A hop takes about twice the kernels' own, since a message is larger than a probe and wakes a process. So 10 ms needs a real network, or a read with fewer hops.
- **A slow gateway, for the tail.** Clients leave a gateway only when a call is overdue and another wins a race by far, so one at a third of its speed kept over a third of its clients.
- **A leader that stops for less than a tick** misses none, so it is slow to give way. That doubled the waits, and refused nothing.
- **One loading thread, for a rebuild.** A million files a second needs a variant that loads ranges side by side.
- **Not shown:** all twelve cells on this code, a run of more than 190 s, all files in use at once, or a slow disk or link at this size. Each case ran once.
