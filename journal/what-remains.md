# What remains

This page lists the known gaps of the second judge and specification, with what has not been tried. The [known issues](../README.md#known-issues) list the bugs that have a test,
and [PROMISES.md](../docs/concepts/PROMISES.md) has the limits that are accepted.

## Keeping the cell serving

| Gap | What is known | Not tried |
|---|---|---|
| A healthy holder is sometimes overtaken | Once in a fill at 1.5 times the rating, on four cores ([seed 215](independent-checks.md)). Once on three machines of one core, 25 s after ten clean minutes of starvation, while the lab read the tree back. The brake now engages sooner ([N10](bugs/N10-a-slow-holder-in-a-full-cell.md)), and those runs have not been repeated. | Asking a challenger to prove its pace and not only its position. |
| `judge` gives a starved deployment no verdict | Twice the clocks were measured over 100 ms apart. The measure includes the age of a status, which is long in a busy cell. | Measuring before the fill. |
| A holder that is reopening its store is taken for hung | It is overtaken and restarted, which begins the opening again. After a power cut that took up to 5 s, below a million files. | Letting the host show progress to its warden. |
| Tests fail on a machine that is ten times oversubscribed | At a load average of 300 to 440 on 32 cores, `TestActiveIsReplaced/withhold_replies` and the two cases of timers in `TestFaultsOfStoresAndTimersAreFoundInEveryVariant` saw refusals or unknown outcomes. No answer was wrong. They pass, unchanged, when the suite has the machine to itself. | Tracing those refusals. |
| A returning cell can refuse | After 40 s without a leader, the saved-up load got `OVERLOADED` for a moment. | |
| The judge is larger than the first, not half its size | [The figures](waiting-for-the-slowest.md#what-remains). | One mechanism for challengers, rivals and races. |
| The monitor's log frees spare files at a fixed pace | The executors' journals did too, and a simulated seed failed for it. | The same cure. |

## The second specification and its variants

| Gap | What is known | Not tried |
|---|---|---|
| **One machine is slower than with the first variants** | [The figures](the-second-variants-in-a-cell.md). | Each read by two seats; no journal in the fourth variant; reads answered beside the journal's sync and not before it. |
| The gate on drawn trees | Long names or many directories take up to 171 bytes of disk and 7.6 of memory a file. Most draws were run before the stores' last changes. | Compressing names; the gate on fresh draws, on the final stores. |
| The gate at 200 million files | Promotion took under 10 ms in all four. Two variants did not hold the load, in one run each. | Any run with 4 GB for the process and its page cache together. |
| The serial stage in a cell | It is under half busy in the gate, but up to 0.65 where nine executors share a machine. | |
| The worst request | The first listing after very many deletions is unbounded, in the specification too. A light rename can make 16 events. | A bound on both in the rules. |
| Hostile users | [Five to eight attacks of 34](hostile-users.md) more than double a bystander's p99. A hundred names can cost a holder its seat, if they [outlast a loan](bugs/F2-a-hundred-users.md). | The full rating, and separate machines. |
| The differential test | 100 million operations passed, but only 8 million under the race detector. One process runs out of 32 GB after about 140 seeds, so use `SHARDS`. Stopped machines of two variants outlast a collection, but [do not leak](bugs/J102-stopped-machines.md). | A limit on the test's memory, as an executor has. |
| Tests inside the variants | Their changes have had no second reader. The tables variant's power-cut test now replays from the oldest mark. | |
| After an import | Old contents are collected only with `--accept-loss`. | |
| Nothing schedules `verify` or `collect` | [No node may hold their keys](risky-defaults.md#nothing-schedules-verify-or-collect). | Timers in the package, and a `status` that says when either is overdue. |
