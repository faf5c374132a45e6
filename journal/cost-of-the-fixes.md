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

## Where the cell now waits for an operator

| When | It needs |
|---|---|
| It was switched off for more than a day. Reads go on, and writes are refused. | `accept-clocks` ([O5](bugs/O5-a-restart-takes-a-step.md)) |
| A second machine is lost for good while a monitor is demoted, refilling or moving. | `recover` |
| It starts cold while executors of two variants stay silent, and no one dead machine explains that. | `admit` |
| A recovery lacks any executor's folder. | `--accept-loss` |
| The folder of `up` was moved or copied. Mounts and `collect` refuse. | `store set` |
| Two answers about a record each have supporters, and neither wins. | `rebuild` of one side |

Contents from before a recovery or an import are never collected.
