# What the host costs a seat

**The problem.** At the rated load the executors took 14 of a cell's 20 cores, and each seat's `execute` worker set the ceiling. A trace showed that worker idle for 23 to 34% of
the time with a round ready: it went back to the actor after every 48 KiB. On a deep tree it also waited for plans, which could run only 256 KiB ahead.

**Where the time went.** A profile of `leases` at 25,000 operations a second gave a seat 27.7 µs an operation, of which 15.3 were not the variant's. Most of that is paid by the
round and not by the operation: links 3.4, the scheduler and `sysmon` 3.5, the journal's write and sync 1.7, signatures 1.4. Checkpoints took 0.7, over half of it to merge.

## Each change by itself

`BenchmarkHost` in `internal/core/executor` runs rounds of 120 writes and 80 expiries through the host, around a machine that does next to nothing. It has one thread, no links and no disk.
These are three alternating runs on a busy machine, so the counts are exact and the times are not.

| After | µs a write | Bytes allocated a write | Allocations, jobs and signatures a round |
|---|---|---|---|
| (ff9e82b0) | 2.25, 2.11, 2.15 | 1,596 | 203, 4.3, 3.3 |
| The worker's own queue, and merging in one pass | 1.99, 1.72, 1.92 | 981 | 191, 4.4, 3.3 |
| [Reads outside the log](reads-outside-the-log.md), which spare writes a stage | 2.48, 1.73, 2.35 | 983 | 174, 3.4, 3.3 |
| Reusing the memory of results | 2.00, 1.62, 2.15 | 541 | 154, 3.4, 3.3 |
| One signature for all gateways | 1.46, 1.32, 1.86 | 536 | 143, 3.4, 1.3 |

**The worker drains its own queue** (b0caf2e6). Rounds reach it through a channel, and up to four jobs wait on it, so it never waits for the actor. The actor takes executed rounds back at every event,
which replaces the rule that freed rounds stranded behind a slow one. Plans are bounded only by calls and weight. A lane plans a small batch on its own goroutine, where it had woken one for every bundle;
the scheduler's share of a seat fell from 2.7 to 2.0 µs an operation (one run each). A job for each round would be simpler, but would cost a seat that catches up a hand-over for every small round. It was not built.

Its gain in the ceiling was **not shown** on six shared cores, where every process lacks time: 57,000, 59,000 and 38,000 a second before, and 47,000, 61,000 and 61,000 after.
An earlier trial that only lifted the two bounds had gained 8 to 31%.

**A checkpoint is merged in one pass** (19fd8606). Merging in pairs copied each change seven times, and was the host's largest source of garbage. For 150 rounds, a tree of losers takes
6.7, 6.6 and 6.3 ms against 19.1, 19.1 and 16.1, and allocates 2.8 MB against 20.7. All three seats merge at the same moment, and a promotion waits for it.

**One signature for all gateways** (e4095698). A seat signed a message for each gateway in turn, after the sync, while clients waited. Each question names its gateway, and every release accepts
a statement that covers more than its message, so no protocol changed. Each gateway is now sent 64 bytes for the others' bundles too.

**The checkpoint log shares its syncs** (f90d496b). A seat synced twice for each checkpoint, so with syncs of over 125 ms it fell behind the cuts. That was read in the code, and only a unit test shows the gain.

## What did not pay

Both are small programs on a busy disk, in three runs with the ways interleaved.

**Writing a checkpoint in pieces**, so that the journal's syncs can pass. Three writers each synced 3 MiB beside one journal. These are medians, in ms.

| Pieces | The journal's worst sync meanwhile | The checkpoint took |
|---|---|---|
| One | 3.5, 3.8, 4.4 | 5.3, 6.8, 7.0 |
| 1 MiB | 2.1, 2.6, 2.7 | 7.1, 8.9, 9.2 |
| 256 KiB | 2.0, 3.6, 3.8 | 13, 20, 17 |
| No checkpoint, for 15 ms | 1.7, 3.0, 2.5 | |

Pieces spare about one round in a hundred 1.4 ms. On a slow disk they would multiply the time until a certificate, which P5 waits for.

**Other ways to sync the journal.** A round waits for the sync under way and then for its own, so several at once should have saved up to a third. Three journals each took 20 KB every 1.4 ms.

| Median wait, ms | One sync at a time | Three at once |
|---|---|---|
| Overwriting through the page cache | 1.19, 0.42, 0.58 | 1.02, 0.41, 0.54 |
| Overwriting with `O_DIRECT` | 0.99, 0.39, 0.57 | 1.06, 0.39, 0.50 |
| Appending | 2.42, 0.72, 1.09 | |

Only overwriting matters, and the log does that. Huge pages were proposed too, but 97% of a seat's heap already lies in them.

## What is left

The host's own work is under 2 µs a write. With its links, syncs and threads it is not: 6.5 µs an operation at 40,000 a second on saturated cores, and 14 at 25,000 with smaller rounds.
That part falls with the number of rounds and messages. The ceiling is the variants' `Apply`, at 3 to 4 µs an operation of `leases`; 400,000 a second needs less than 2.5.
A standby spends 0.1 to 0.3 µs an operation on fetching, checking and logging checkpoints, and the collector costs a seat 0.3 to 0.4, so neither was changed.

On a quiet 32-core machine, with all of this and the changes to reads and wake-ups (54f0b886), `leases` at 120,000 a second took 9.7 cores in the executors. A write spent 2.7 ms in the seat, and a read 1.8.
Both wait for their round's plan and its `Apply`. A round's plan is one call, and is free only as far as it fits within Raft's commit, about 1.5 ms. That is probably the next thing to shorten, but it was not traced.
