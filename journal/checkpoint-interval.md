# How often to cut a checkpoint, and what checkpoints cost

`judge.cutTicks` was set to 250 ms before anything was measured. We tried 100 ms and 1 s.

Bounds that are counted in checkpoints were scaled to keep their length in time: `currentCheckpoints`,
`maxSeatLag`, `minKept`, `maxKept`, `ratedStoreLag` and `surplusStoreLag`; and for 100 ms also
`maxUncertified`, `maxPipeline`, `cachedCheckpoints` and `fetchAhead`. Those of a resync and `snapshotEvery`
were not. An audit rides on a checkpoint and comes at most twice a second, so at 1 s there are half as many.

## Measured

The load was `leases` with 1,000,000 files at 120,000 operations a second, 5 s of warm-up and 15 s of load,
with an active killed at 15 s: `ledgerline-lab run W.json --no-verify --json`. It ran on a quiet 32-core
machine, runs alternating, three of each. All are listed, in order. The earlier series used slower code, and
in its first pass the machine's host took processor time from it, which hurt the unchanged code too.

| On 626628a | 100 ms | 250 ms | 1 s |
|---|---|---|---|
| Cores, all processes | 16.7, 15.6, 15.1 | 16.1, 14.9, 14.7 | 14.1, 14.6, 15.5 |
| Cores, executors | 8.9, 8.3, 7.9 | 8.5, 7.6, 7.5 | 6.9, 7.2, 7.7 |
| Memory, GB | 8.0, 8.1, 8.0 | 8.1, 8.2, 8.2 | 9.7, 10.1, 9.7 |
| Write p50, ms | 11.1, 9.7, 9.1 | 9.9, 9.2, 9.1 | 8.8, 9.1, 10.1 |
| Write p99, ms | 22.9, 20.1, 22.3 | 23.3, 18.4, 19.7 | 20.0, 21.2, 24.8 |
| Worst window's p99, ms | 25.3, 22.1, 29.1 | 28.9, 19.7, 20.9 | 21.2, 22.7, 27.9 |
| Kill to three-way voting, ms | 153, 244, 210 | 235, 196, 236 | 362, 331, 409 |

| Earlier, on a5573e9 | 100 ms | 250 ms | 1 s |
|---|---|---|---|
| Cores, all processes | 19.9, 20.3, 19.9 | 19.4, 18.8, 18.4 | 18.4, 18.3, 18.7 |
| Cores, executors | 9.8, 10.0, 9.6 | 9.1, 8.5, 8.3 | 8.0, 7.8, 8.2 |
| Memory, GB | 8.3, 8.3, 8.3 | 8.6, 8.4, 8.3 | 10.0, 10.3, 9.8 |
| Write p50, ms | 22.9, 13.4, 10.7 | 21.0, 9.7, 10.0 | 11.3, 9.3, 10.0 |
| Write p99, ms | 80.9, 39.9, 25.1 | 166, 20.6, 26.4 | 37.9, 21.4, 67.1 |
| Worst window's p99, ms | 85.0, 43.0, 29.1 | 170, 21.6, 30.2 | 41.5, 23.0, 80.4 |
| Kill to three-way voting, ms | 440, 269, 233 | 2509, 335, 303 | 763, 294, 419 |

No run broke a promise.

## What checkpoints and the audit cost

Three more runs on 626628a, at 250 ms and without the kill, took a 10 s CPU profile of every monitor, gateway
and executor. Together those used 11.2, 11.8 and 11.1 cores. The shares of that, by worker and function:

| | % |
|---|---|
| Actives merge, digest and shelve checkpoints | 2.0, 2.0, 2.1 |
| The six standbys, apart from their stores: links, fetching, digests, shelf | 3.3, 3.4, 3.2 |
| The audit, on all nine | 0.7, 0.8, 0.7 |
| **Checkpoints and audit** | **6.0, 6.1, 6.0** |
| The nine storage engines take the changes | 7.5, 7.3, 7.5 |
| **With the engines** | **13.5, 13.4, 13.5** |

So the goal of under 10% is met if the engines' writes, which any design must make, are left out, and missed
if they are counted. These are shares of processor time at a fixed rate, not of the highest throughput. What
an active's links spend on serving checkpoints is not included.

## Choice

250 ms stays. Ten times as many checkpoints cost the executors about 1.1 cores (medians 7.2, 7.6 and 8.3), so
the cost does not follow the write rate alone, as the design supposed. At 100 ms a promotion is hardly faster,
since it cuts a checkpoint of its own anyway. At 1 s the cell saves 0.4 cores, but holds 1.5 GB more and
promotes 130 ms later. Neither improved the p99.
