# Standbys: apply checkpoints, or execute the log?

A promoted standby must wait for a checkpoint and then start a machine. One that had been executing all along
could vote at once. The design guessed that this would cost too much, and would let one request fell every
copy of a variant. We built both to find out.

- **Apply checkpoints** (kept). A standby runs only its store.
- **Execute the log** (commit 5d7b1d2, on 626628a). Every standby runs a machine, is fed every round and makes
  its own checkpoints. To give it its best chance it answers no reads, keeps no journal and signs no vote.
  When promoted it carries on with the same machine. One that the log outruns goes back to fetching.

## Measured

The load was `leases` with 1,000,000 files at 120,000 operations a second, 5 s of warm-up and 15 s of load,
with an active killed at 15 s: `ledgerline-lab run W.json --no-verify --json`. It ran on a quiet 32-core
machine, runs alternating, three of each. All are listed, in order. The earlier series used slower code, and
in its first pass the machine's host took processor time from it, which hurt the unchanged code too.

| On 626628a | Apply checkpoints | Execute the log |
|---|---|---|
| Cores, all processes | 16.1, 14.9, 14.7 | 22.5, 21.9, 21.6 |
| Cores, executors | 8.5, 7.6, 7.5 | 15.0, 14.2, 14.0 |
| Memory, GB | 8.1, 8.2, 8.2 | 10.2, 10.1, 10.2 |
| Write p50, ms | 9.9, 9.2, 9.1 | 14.3, 10.3, 10.1 |
| Write p99, ms | 23.3, 18.4, 19.7 | 40.4, 22.0, 22.0 |
| Worst window's p99, ms | 28.9, 19.7, 20.9 | 46.3, 23.3, 24.1 |
| Kill to three-way voting, ms | 235, 196, 236 | 42, 45, 47 |

| Earlier, on a5573e9 | Apply checkpoints | Execute the log |
|---|---|---|
| Cores, all processes | 19.4, 18.8, 18.4 | 23.3, 23.5, 23.9 |
| Cores, executors | 9.1, 8.5, 8.3 | 14.4, 14.4, 14.6 |
| Memory, GB | 8.6, 8.4, 8.3 | 11.7, 10.7, 10.9 |
| Write p50, ms | 21.0, 9.7, 10.0 | 211, 23.2, 19.7 |
| Write p99, ms | 166, 20.6, 26.4 | ∞, 67.6, 383 |
| Worst window's p99, ms | 170, 21.6, 30.2 | ∞, 74.2, 387 |
| Kill to three-way voting, ms | 2509, 335, 303 | 7003, 80, 106 |

In that first pass the executing standbys left no room: 104,166 requests were refused, and the 7 s broke P5.
No other run in these tables broke a promise.

**A request that crashes one variant.** `TestRequestCrashesOneProcess` plants the same bug in every copy.

| | Apply checkpoints | Execute the log |
|---|---|---|
| A write that crashes it | 1 process, 1 ejection | all 3 processes, 3 ejections |
| A read that crashes it | 1 process, 1 ejection | 1 process, 1 ejection |

That was the same on both bases, so the alternative fails this test by its nature. Clients saw no error, since
the other two variants went on. Had the request been an exploit, it would have owned all three copies.

The alternative passed a lab run at 3% of the rate on a shared, busy machine, with a pause, a lie, a killed
active, and the monitor's leader killed and then cut off (197,176 answers checked). It passed 399 of 400
simulator seeds, and the base all 400. In seed 152 the cell never returned to health. The alternative causes that
([a-liars-leeway.md](a-liars-leeway.md)).

## Choice

Checkpoints. Executing buys about 190 ms of a promotion that has 5 s, for 7 more cores (47%), 2 GB, and the
loss of the one thing that keeps a variant's standbys out of an attacker's reach.

Not measured: a state larger than memory, where an executing standby's warm caches would count for more.
