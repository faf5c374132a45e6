# The first variants on many machines

What Ledgerline did on many machines, and how to size a cluster. Every run of this series is here, and each was made once.
The machines were virtual machines joined by tunnels, 1 ms apart, whose speeds vary by up to a factor of two.
Each had 4 GiB of memory a core. The tunnels use the machines' own cores: up to a whole one on a busy machine.
The cells had three variants, without Badger, and the runs predate the rewriting of all their stores ([the journal](earlier-benchmarks.md#large-state) has later ones).
Syncs, TLS, voting and the checking of answers were on throughout. [LAB.md](../docs/developing/LAB.md) explains the figures.

| Aim | Result |
|---|---|
| 1,000,000 ops/s in 8 cells, 80% of linear, p99 under 20 ms | **The rate was met, and the p99 was not.** 1,040,000 ops/s, with none refused, had a p99 of 54 ms in the worst window. Only one cell alone stayed under 20 ms. |
| A machine lost at peak, and its power cut | Met. No violation, no refusal, three-way voting after 2.4 s. |
| One of three sites cut off | Met while it was cut off. **When it came back, 4,534 requests were refused.** |
| 2 billion files, 40,000 sessions, 120,000 ops/s, an ejection and a resync | Ran, in 24 cells with three standbys each, with no violation. Seats were refilled within 0.6 s. **The worst window's p99 was 75 ms, against an aim of 50.** |

## Throughput

A cell had twelve 4-core machines: one for each of its nine executors, and three with a monitor and a gateway
each. Two more ran its generators. It held 5 million files and 10,000 sessions, which shared six connections
to each cell that they used. `rated_load` was 130,000. The programs were those of 8b08ee6, with `fill --cell`.

```sh
ledgerline-lab fill W.json --config C --state S --part I/N --cell CELL
ledgerline-lab run  W.json --config C --state S --part I/N --start-at T --rate R --seed NEW \
  --warmup 5 --duration 20 --no-verify --connections 3 --json
ledgerline-lab merge *.json
```

`W.json` is a stock workload without its faults, and with those numbers of files and sessions. A generator's
volumes were in *one* cell, or *spread* by leaving out `--cell`. Waits are in milliseconds.

| Cells | Workload | Volumes | Generators | Ops/s | Expiries/s | Read p50 | p99, reads / writes | Worst window's p99 |
|---|---|---|---|---|---|---|---|---|
| 1 | `leases` | one | 2 | 130,135 | 54,844 | 9.9 | 17 / 17 | **18** |
| 1 | `leases` | spread | 2 | 130,109 | 54,833 | 9.5 | 15 / 15 | **17** |
| 1 | `browse` | one | 2 | 129,945 | | 10.4 | 17 / 17 | **18** |
| 1 | `leases` | one | 2 | 199,876 | 84,343 | 16.9 | 40 / 40 | 49 |
| 2 | `leases` | one | 4 | 260,086 | 108,360 | 12.6 | 191 / 174 | 255 |
| 2 | `browse` | one | 4 | 259,901 | | 13.2 | 38 / 36 | 43 |
| 2 | `leases` | one | 4 | 400,057 | 167,187 | 23.2 | 220 / 213 | 259 |
| 2 | `leases` | spread (a) | 4 | 260,441 | 108,619 | 16.4 | 57 / 51 | 70 |
| 4 | `leases` | one | 6 of 8 (b) | 389,873 | 164,100 | 11.3 | 28 / 23 | 30 |
| 4 | `browse` | one | 7 of 8 (b) | 454,946 | | 12.2 | 46 / 46 | 69 |
| 4 | `leases` | one | 8 | 799,987 | 336,074 | 16.3 | 53 / 47 | 69 |
| 8 | `leases` | one | 16 | 560,363 | 236,440 | 9.0 | 22 / 17 | 22 |
| 8 | `leases` | one | 15 of 16 (b) | 750,201 | 315,790 | 9.6 | 25 / 20 | 36 |
| 8 | `leases` | one | 13 of 16 (b) | 844,973 | 355,299 | 11.5 | 33 / 29 | 37 |
| 8 | `leases` | spread | 16 | **1,040,368** | 436,174 | 16.1 | 48 / 41 | 54 |
| 8 | `browse` | one | 16 | **1,039,985** | | 17.5 | 70 / 63 | 79 |

In every run all that was offered was answered, with no refusal, no ejection and no violation.

(a) Earlier checkers had left volumes in the first cell, so the new ones went to the second, which carried this
load alone. A like run on four cells was stopped before it had a report.
(b) The others never began: the first cell was still being filled, and refused their checker with `OVERLOADED`.
The rate is that of the generators that ran.

Throughput is linear as far as it was tried: 200,000 ops/s a cell up to four cells, and 130,000 at eight. The p99 is
not level. These are likely reasons, of which none was isolated:

- One cell has no room to spare on these machines: its p50 is already 10 ms. Among 112 machines some are slow, and
  the p99 of the whole is that of its slowest cell. In the 8-cell run at 844,973, the generators' worst windows
  ranged from 19 to 52 ms.
- Every generator's checker works in the first cell, on top of the rate. The two worst runs, on two cells, were
  bad in the first alone: 279 ms against 31, and 377 against 75.
- During the 8-cell runs, another 111 machines were joining the tunnels.

## Machines, sites and power

Two cells shared six 8-core machines, two in each of three sites. Each machine ran five nodes, and in each cell each variant had
copies on two machines. A seventh ran `leases` at 120,000 ops/s over both cells, with 5 million
files and 10,000 sessions, and with the checker. Each run ended by reading the whole namespace back. A power cut
killed the programs and dropped what they had not synced. The times come from asking `status` four times a second.

```sh
ledgerline-lab run W.json --config C --state S --rate 120000 --warmup 3 --duration 40 --per-second  # 45 in the first
```

| | One machine cut off, then its power cut | One site cut off for 28 s | Power cut on all six, restarted within 1 s |
|---|---|---|---|
| Round trip between sites | 1 ms | 2 ms | 2 ms |
| Lost | Of one cell an active, a standby and a follower; of the other a gateway and a standby | Of each cell an active, two standbys, a gateway and a monitor, which in one was the leader | Everything |
| Violations / replies checked | 0 / 6.1 million | 0 / 5.5 million | 0 / 5.4 million |
| Fault to three-way voting | 2.4 s; the other cell kept it | 3.5 s and 2.2 s | 4.1 s and 4.6 s; two-way after 3.1 s |
| Longest gap in replies: load / checker | 24 / 39 ms | 14 / 500 ms | 1.7 / 1.9 s |
| Read p99 in a usual second | 25 ms | 31 ms | 31 ms |
| Read p99 in the second of the fault | 502 ms | 647 ms | infinite |
| Refused / unknown | 0 / 0 | 4,534 / 0 | 93,621 / 0 |

The refusals of the second run came in the two seconds after the site had **returned**, and some writes then
waited 2 s. The cause is not known. The other gateways kept answering, so the suspect is a client that goes back to
its gateway before that has its own links again. Such a gateway now has its replies relayed
([a test forces that](rare-failures.md)), also when those links only seem to be up ([the journal](the-fittest-monitor-leads.md#a-site-that-returns)), but this run was not repeated.

## Two billion files

There were 24 cells of 83 million files, on 210 four-core machines. A cell had a machine for each of **six executors
(three standbys, not the usual six)**, and three with a monitor and a gateway each, of which one also ran the cell's
generator. Twenty cells with six standbys would not have filled in the time for which the machines could be had.
Six machines could not be set up, so four cells lacked five standbys among them, and one a monitor and a gateway.
`rated_load` was 120,000, and the programs were those of aefed77, with `fill --cell`.

```sh
ledgerline-lab fill W.json --config C --state S --part I/24 --cell CELL
ledgerline-lab run  W.json --config C --state S --part I/24 --start-at T --rate 120000 --seed NEW \
  --warmup 5 --duration 55 --no-verify --connections 3 --json
ledgerline rebuild STANDBY --cell CELL    # in three cells, at 1 s; actives were killed at 25 and 40 s
```

**The fill** took 11 minutes, at 126,000 to 174,000 entries a second in each cell. Seven leaders that shared a slow
generator's machine were killed on the way, to move them. The fill ends by setting an attribute on every 16th file,
as fast as the cell takes it. **Pebble could not keep up with those writes to cold files.** In 21 cells it was ejected
as late, with no fault done to it, and in one of them bolt was too. Pebble's standby was often behind as well, so nine
cells voted two ways for 43 to 60 s. All voted three ways again before the load.

**The load** was `leases` with 40,008 sessions. They shared 72 connections, so this says nothing of 40,000 real ones.

| | |
|---|---|
| Files | 2,000,070,819 |
| Ops/s; expiries/s | 120,008; 52,438. None was refused or unknown. |
| Reads: p50, p99, p99.9, max | 12, 39, 84, 549 ms |
| Writes | 11, 35, 80, 528 ms |
| Worst window's p99 | 75 ms, in the first window after warm-up. By cell it was under 50 ms in 19, and 61, 108, 134, 161 and 412 ms in the others. None was under 20 ms. |
| Four actives killed, of every variant, in four cells | Ejected within 0.1 s, and three-way voting within 0.5 s more. Worst windows in those cells: 24, 37, 134 and 412 ms. The last came 5 s after bolt was killed. The 134 ms was in the first cell, which also carried all 24 checkers, before its own fault. |
| Full resync of 83 million files | Pebble 91 s, bolt 94 s, SQLite 106 s: 0.8 to 0.9 million files/s. The load ran for the first 59 s. Worst windows in those cells: 28, 28 and 42 ms. |
| Other ejections | None |
| Checked | 7.2 million replies of the load and 0.9 million of the checkers, with no violation |
| The sample read back | Among those, 2,052,035 `stat`s and 211,892 listings. They were drawn from all files by the workload's skew (Zipf 0.9), so not uniformly, and with repeats. The whole namespace was not read back. |
| One copy's disk, just after the fill | Pebble 8.2 GB, bolt and SQLite about 9.3 GB: 100 to 110 bytes a file |
| Resident memory, in samples | An executor at most 1.8 GB, a monitor 0.5 GB, a gateway 0.2 GB |

A cell carried only 5,000 ops/s here, and yet the p50 was that of a cell at 130,000. Why was not looked into.

## Many cells on one machine

`scripts/many-cells` starts a cell for each core, lets them idle, loads them, and fails if anybody is ejected. On four cores of a shared virtual machine, four cells were ready after 3 s,
and idled on 2.8 cores and 2.1 GB. They then answered 1,000 operations a second with no ejection, at a p99 of 231 ms for writes.

## Sizing

Measured, for one cell. The cores are from a cell at 120,000 ops/s on 8-core machines.

| Node | Cores | Memory | Disk |
|---|---|---|---|
| Active executor | 2 | 2 GiB or more, and as much for the page cache | 100 to 110 bytes a file |
| Standby | 0.2, but it must be able to take a seat | the same | the same |
| Monitor | 0.7 as leader | 0.5 GB | under 0.2 GB during the fill |
| Gateway | 0.5 with shared connections | 0.2 GB | |

1. **Cells for the rate.** Allow one for each 120,000 ops/s, and fewer operations than that if slow machines must
   keep a p99 of 20 ms. A volume cannot outgrow its cell.
2. **Cells for the files.** The largest cell that ran had 100 million, on machines whose memory could hold their copy.
   A resync takes about two minutes for each 100 million.
3. **Disk.** Allow 250 bytes a file for each executor: about twice what was measured, for compaction and kept checkpoints.
   Names here were 10 to 40 random letters, and one file in 16 had a 32-byte attribute.
4. **Machines.** Use at least six for a cell's executors, in three sites if a site may be lost. Cells can share them.

| Files | Ops/s | Cells | Machines | Disk, in all | Basis |
|---|---|---|---|---|---|
| 5 million | 120,000 | 1 | 12 of 4 cores and 16 GiB | 11 GB | Measured: p99 18 ms |
| 5 million | 120,000 | 2 | 6 of 8 cores and 32 GiB | 11 GB | Measured: p99 25 ms, through the loss of a machine |
| 40 million | 1,000,000 | 8 | 96 of 4 cores and 16 GiB | 90 GB | Measured: p99 54 to 79 ms |
| 2 billion | 120,000 | 24, with three standbys | 216 of 4 cores and 16 GiB | 3 TB | Measured: p99 75 ms |
| 2 billion | 120,000 | 20 | 30 of 16 cores and 64 GiB, with six executors each | 4.5 TB | **Extrapolation** |
| 2 billion | 120,000 | 1 | 9 of 8 cores with 500 GB of flash, and 3 of 4 cores | 4.5 TB | **Extrapolation**, twenty times beyond the largest cell. A resync would take 30 to 40 minutes, most reads would go to the disk, and Pebble's trouble with cold writes would need a cure first. |

The disk is by rule 3 throughout, and each p99 is the worst window's, except that 25 ms is a usual second's.
