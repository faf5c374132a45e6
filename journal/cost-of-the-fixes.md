# What the fixes cost

Each file in [bugs/](bugs/) says what its own fix cost. This page has the sum, against 01824be.

## Speed

`ledgerline-lab run workloads/leases.json` ran alternately on the two commits, three times each, on a 32-core machine that did nothing else.
Every run carried 120,000 operations and 53,000 expiries a second through its faults, with no refusal, violation or false ejection.
The figures are medians, with their ranges.

| Commit | Cores | p99 of writes, ms | Worst window's p99, ms | Three votes again, s |
|---|---|---|---|---|
| 01824be | 14.6 (14.0 to 15.7) | 16.5 (15.2 to 18.0) | 22 (20 to 77) | 0.30 (0.30 to 0.37) |
| f535edb: the second judge, specification and variants | 19.6 (19.6 to 20.5) | 22.3 (21.5 to 23.3) | 29 (25 to 46) | 0.31 (0.26 to 0.38) |
| 01824be again, an hour later | 15.3 (15.0 to 15.7) | 16.8 (15.8 to 18.7) | 24 (24 to 97) | 0.40 (0.32 to 0.52) |
| 5ca0371: with the fixes of lost data too | 20.9 (20.8 to 21.2) | 26.4 (23.3 to 28.5) | 41 (39 to 51) | 0.42 (0.35 to 0.48) |

So a cell takes about 37% more processor time than it did, nearly all of it for the second variants, and the p99 of writes is about half as long again.
The worst windows vary too much to compare. The machine's host was busier during the second pair. The mount's speed was not measured.

With rules 5, containment and revocation (0ee539c), the runs were shorter: `--seed 7 --duration 35 --no-verify`. Again none had a refusal, a violation or a false ejection.

| Commit | Cores | p99 of writes, ms | Worst window's p99, ms | Three votes again, s |
|---|---|---|---|---|
| 01824be | 16.6, 16.0, 14.8 | 17.7, 16.9, 15.7 | 21, 20, 19 | 0.40, 0.23, 0.32 |
| 0ee539c | 20.7, 20.8, 20.8 | 25.6, 23.6, **98.8** | 34, 27, **145** | 0.35, 0.33, 0.44 |

The third run's tail has not been explained, and the host was quiet then.

On a deep tree, the cell now refuses load to win its third vote back. `workloads/drawn-300549.json` ran in the same way, and these are all six runs.
In the first and third of 4758468, the machine's host kept its processors waiting for 299 and 211 s in all, and for at most 77 s in any other.

| Commit | Three votes again, s | False ejections | Refused, thousands |
|---|---|---|---|
| 01824be | 38.9, 50.1, 41.1 | 2, 2, 1 | 63, 197, 12 |
| 4758468 | 2.8, 0.3, **5.6** | 0, 0, 0 | 871, 0, 617 |

One run still missed the 5 s, so F1 stays open.

## Upgrades and formats

- A cell of 01824be cannot be upgraded in place, which counts against the promise CELL2. It is refused untouched, and comes over by export and import.
- Logs are written in format 2, and a node's configuration in version 2. No older program reads them.
- Rules 5 are beside rules 4, so a cell of aefa0c8 [upgrades in place](moving-to-rules-5.md). It keeps the holes that they close until `switch-rules 5`.
- A mount of aefa0c8 cannot read what a newer one has saved (R18f).

## What ordinary use now meets

| Change | For |
|---|---|
| A directory above a locked file cannot be renamed, and a rename into a default retention gives `EXDEV`. | [P10](bugs/P10-a-forgery-at-a-locked-path.md), [P11](bugs/P11-escapes-from-a-default.md) |
| A file that is saved through an open handle is locked when its last writer closes, and not at its first contents. | [M5a](bugs/M5a-drafts.md) |
| Root's mount is of the type `fuseblk`, and the machine's `sync` waits for it. | [M32](bugs/M32-syncfs.md) |
| The command of `lease hold` is traced, so it cannot use a debugger. | [C8a](bugs/C8a-holder-and-supervisor-killed-together.md) |
| An import, or a recovery that may have lost rounds, stops every feed until its reader watches again. | [K30a](bugs/K30a-an-old-cursor.md) |

## Where the cell now waits for an operator

| When | It needs |
|---|---|
| It was switched off for more than a day. Reads go on, and writes are refused. | `accept-clocks` ([O5](bugs/O5-a-restart-takes-a-step.md)) |
| A second machine is lost for good while a monitor is demoted, refilling or moving. | `recover` |
| It starts cold while executors of two variants stay silent, and no one dead machine explains that. | `admit` |
| A recovery lacks any executor's folder. | `--accept-loss` |
| The folder of `up` was moved or copied. Mounts and `collect` refuse. | `store set` |
| Two answers about a record each have supporters, and neither wins. | `rebuild` of one side |

Contents from before a recovery, an import, a rollback or this upgrade are collected only with `--accept-loss`.

## Rules 6, rearguards and the other mechanisms

We feared that a lease which prolongs its session, and replays after a lie, would cost the rated load. They did not. Each pair of commits ran alternately on one quiet machine of 32 cores, with the workload's faults:
`ledgerline-lab run workloads/W.json --seed $RANDOM --duration 35 --no-verify`. No run had a violation or a false ejection.

| | | Worst window, ms | Cores | Three votes again, ms | Refused |
|---|---|---|---|---|---|
| `leases` | 95de1ea | 59, 38, 37 | 19.6, 20.6, 20.0 | 467, 200, 232 | none |
| | 1d14fee | 38, 30, 47 | 20.6, 20.1, 19.5 | 508, 334, 300 | none |
| `ingest` | 95de1ea | infinite, 55, 99 | 22.4, 21.4, 21.7 | 263, 297, 258 | 58,459 in the first |
| | ff5dcb6 | 38, 37, 64 | 21.6, 21.5, 21.6 | 403, 206, 280 | none |

The host withheld 33 s of processor time from that first run of `ingest`, and under 5 s from the others, so it shows no gain.

At its full 60 s, `leases` gave worst windows of 31, 35 and 26 ms on a2e3578, against 51, 28 and 112 on 95de1ea, with 19.4 to 21.0 cores for both and no refusal. That is within the release's range.

## The fixes after 0.5.0

`ledgerline-lab run workloads/leases.json` ran on 5b613b91 and 5cfa1a5e in turn, three times each, on a virtual machine of 32 AMD EPYC cores. No run had a refusal or a violation.
The host withheld processor time from the first run of 5b613b91, and from the third of both.

| | 5b613b91 | 5cfa1a5e |
|---|---|---|
| Worst window's p99, in ms | 33.8, 22.3, 103.4 | 20.9, 25.7, 36.1 |
| Cores in all | 17.4, 16.7, 17.0 | 16.7, 16.8, 16.5 |
| Cores of the gateways | 1.53, 1.50, 1.41 | 1.79, 1.62, 1.58 |
| Cores of the monitors | 2.29, 2.24, 2.11 | 2.38, 2.36, 2.29 |

Gateways and monitors each take about 0.1 core more, presumably for receipts and high-water marks.

Root's mount of a default cell ran on 5b613b91 and b9e7984a in turn, on such a machine with Linux 6.18. The host withheld processor time from the first run of both.

| In seconds | 5b613b91 | b9e7984a |
|---|---|---|
| `tar x` of 2,212 entries | 67.3, 48.4, 52.8 | 62.7, 53.2, 46.7 |
| `cp` of 1 GiB | 5.1, 2.3, 1.9 | 2.1, 1.9, 1.7 |
| 500 times `echo >> log` | 13.7, 8.4, 6.5 | 10.0, 8.6, 7.3 |

That shows no cost. A mount that [hears no `syncfs`](a-mount-that-hears-no-syncfs.md) was not timed: by default it cannot take that `cp` at all.
On 51770dd9 and Linux 7.3, root's mount passed all 8,798 tests of pjdfstest (85a8aea), and three runs of fsx with 5,000 operations each.
On a8e14ffe pjdfstest passed again, and the same runs of fsx reported no fault.

## The fixes up to d2ce3337

Each workload ran on 5b613b91 and d2ce3337 in turn, three times each, on a virtual machine of 32 AMD EPYC cores.

`bin/faults/ledgerline-lab run workloads/leases.json` ran in full.
The host withheld processor time from the first and second runs of 5b613b91, and from the second of d2ce3337. Only in the second of 5b613b91 did much of it fall in the measured load.

| `leases` | 5b613b91 | d2ce3337 |
|---|---|---|
| Operations a second | 119,961, 119,965, 119,961 | 119,964, 119,971, 119,966 |
| Worst window's p99, in ms | 23.3, 28.5, 55.0 | 22.7, 24.2, 23.9 |
| Cores in all | 17.3, 17.8, 16.1 | 17.1, 17.3, 16.8 |
| Cores of the gateways | 1.51, 1.56, 1.47 | 1.78, 1.78, 1.78 |
| Cores of the monitors | 2.26, 2.31, 2.13 | 2.25, 2.25, 2.22 |
| Three votes again, in ms | 274, 249, 256 | 282, 289, 280 |
| Refusals | 0, 0, 0 | 0, 0, 0 |
| Violations | 0, 0, 0 | 0, 0, 0 |
| False ejections | 0, 0, 0 | 0, 0, 0 |
| Withheld in the whole run, in s | 175.0, 26.0, 1.1 | 1.7, 38.2, 1.7 |
| Withheld in the measured load, in % | 0.12, 0.90, 0.03 | 0.05, 0.03, 0.04 |

For lack of time, `browse` and `ingest` ran with `--duration 35 --no-verify`, which leaves out the last pause and the reading back.

In `browse` the host withheld processor time from the first run of 5b613b91, mostly outside the measured load.
In the first and third runs of d2ce3337 the lab warned that the generator or its machine was a bottleneck, with a p99 send lag of 5.7 and 6.3 ms.

| `browse` | 5b613b91 | d2ce3337 |
|---|---|---|
| Operations a second | 120,053, 120,046, 120,049 | 120,048, 120,048, 120,045 |
| Worst window's p99, in ms | 17.9, 17.7, 16.8 | 22.0, 15.5, 24.1 |
| Cores in all | 17.1, 15.9, 16.8 | 17.5, 16.9, 16.7 |
| Cores of the gateways | 2.12, 1.80, 1.94 | 2.25, 2.20, 2.17 |
| Cores of the monitors | 2.13, 1.99, 2.06 | 2.17, 2.11, 2.09 |
| Three votes again, in ms | 319, 294, 293 | 354, 256, 256 |
| Refusals | 0, 0, 0 | 0, 0, 0 |
| Violations | 0, 0, 0 | 0, 0, 0 |
| False ejections | 0, 0, 0 | 0, 0, 0 |
| Withheld in the whole run, in s | 125.3, 1.0, 0.9 | 3.3, 1.2, 1.5 |
| Withheld in the measured load, in % | 0.18, 0.04, 0.03 | 0.05, 0.05, 0.07 |

In `ingest` the host withheld about 2 s at most from any run. The worst windows of both commits are well above the 37 to 64 ms of ff5dcb6, which ran on another occasion with random seeds. The cause was not looked for.

| `ingest` | 5b613b91 | d2ce3337 |
|---|---|---|
| Operations a second | 120,089, 120,163, 120,013 | 120,056, 120,088, 120,235 |
| Worst window's p99, in ms | 321.5, 356.4, 206.8 | 173.1, 112.1, 133.1 |
| Cores in all | 19.2, 18.6, 17.9 | 18.2, 18.6, 19.0 |
| Cores of the gateways | 1.42, 1.43, 1.40 | 1.61, 1.67, 1.71 |
| Cores of the monitors | 1.90, 1.91, 1.94 | 1.94, 2.01, 2.05 |
| Three votes again, in ms | 505, 472, 325 | 373, 296, 233 |
| Refusals | 0, 0, 0 | 0, 0, 0 |
| Violations | 0, 0, 0 | 0, 0, 0 |
| False ejections | 0, 0, 0 | 0, 0, 0 |
| Withheld in the whole run, in s | 2.1, 1.4, 1.9 | 0.9, 0.6, 1.2 |
| Withheld in the measured load, in % | 0.05, 0.07, 0.11 | 0.04, 0.03, 0.03 |

Gateways take about a quarter of a core more in each workload. The median of the cores in all stays within the range of 5b613b91.
Each commit ran its own lab, and the faults did not strike the same variants in every run.
