# Where a request waits

**The problem.** At the rated load a read waited 5 to 6 ms and a write 8 to 10, with half of the machine idle. Every trivial hop had a p99 of 2 to 4 ms, and so had the generator's send lag.

**Method.** A quiet 32-core virtual machine ran 120,000 operations a second on a million files, without faults. The loads were `leases` and the drawn workload 300549, which has long paths.
In the trials a setting changed at random every second of one run, so each figure is the median of only three or four seconds. Differences under 0.3 ms in a median, or 2 ms in a p99, are noise.
The switches are in "process: try switches that change within a run, and time a round's way through a seat" (7410b1f6), which the next commit removes. Slices and affinity were set from outside. Waits are in ms.

## What was kept

**Reads that wait when a round is committed are placed before it.** They had been placed after it, and so waited for all of its `Apply`. That is as safe as if the followers' answer had come a moment later:
no seat has been told of the commit, so no write of that round has been acknowledged. By itself it took the median read from 5.6 to 5.1 and from 4.9 to 4.6, and on 300549 from 7.4 to 7.1.

**A gateway has one thread until that is two thirds busy.** The three gateways' threads waited for a processor for 2.1 s in each second with four each, 1.4 s with two, and 0.3 s with one.
In a trial that gave the followers one too, the median read went from 5.8 to 5.3 and from 5.6 to 5.3, and the gateways saved a quarter of a core. The price is that a flood gets all eight threads 0.1 s later.

| Three alternating runs | Before | With both |
|---|---|---|
| `leases`: read p50 | 5.6, 5.2, 5.2 | 4.3, 4.2, 4.1 |
| Read p99 | 14.3, 11.2, 11.7 | 10.6, 10.1, 10.0 |
| Write p50 | 8.8, 8.3, 8.2 | 8.0, 7.8, 7.6 |
| Write p99 | 19.7, 15.9, 16.1 | 16.3, 15.9, 15.1 |
| Cores | 16.6, 16.4, 15.6 | 15.9, 15.0, 15.1 |
| 300549: read p50 | 8.8, 6.8, 6.3 | 6.1, 6.0, 5.9 |
| Write p50 | 12.8, 10.0, 9.3 | 10.2, 9.9, 9.9 |
| Write p99 | 74, 21.4, 20.1 | 21.4, 21.6, 20.7 |
| Cores | 23.2, 21.9, 21.6 | 22.2, 22.4, 22.2 |

## A round in a seat

These are ranges over the seats of four runs of `leases` and two of 300549, each traced for 0.8 s.

| | `leases`, p50 | Its p99 | 300549, p50 |
|---|---|---|---|
| Waking a lane, and the plan; at the median both fit within the commit | 0.8 to 1.1 | 2.6 to 4.7 | 1.1 to 1.7 |
| Waiting for the executing worker | 0.06 to 0.13 | 2 to 10 | 0.12 to 0.19 |
| `Apply` | 0.6 to 1.0 | 2 to 4.5 | 0.6 to 1.0 |
| Waiting for the journal's worker | 0.14 to 0.25 | 1.5 to 5.5 | 0.20 to 0.28 |
| Sorting and hashing | 0.10 | 0.4 to 0.7 | 0.18 |
| The sync | 0.43 to 0.50 | 1.2 to 3.4 | 0.50 to 0.54 |
| Signing, and back to the actor | 0.08 | 0.5 to 1.6 | 0.08 |
| A read: waiting for its view or a lane | 0.1 to 0.7 | 4 to 12 | 0.5 to 1.1 |
| A batch of reads | 0.55 to 0.8 | 1.4 to 3.4 | 1.1 to 1.9 |

So the host's own steps are 0.4 ms of a write. The variants take 63% of a seat's processor time (70% on 300549), and 86% of a standby's. The host's largest items are
writing to sockets (3.8%), Go's scheduler (3.6), hashing (2.2), syncs (1.9), sorting (1.7), signing (1.7) and the collector (1.1). None was changed.

## The tail of a hop

It is mostly Linux's run queues: by `schedstat`, threads wait there for 6 s in every second, while the processors are half idle. This kernel ticks each 4 ms, and is started with `sched_vcpu_pack`,
which by its name puts woken threads on busy processors. No other kernel was tried. With its own processors for each process, the send lag's p99 fell from 3.7 and 4.6 to 1.4 and 2.0. **It has not been removed**, since no remedy was good on both loads.

| Tried, and not kept | `leases` | 300549 |
|---|---|---|
| Each process on its own processors | Medians 1.3 to 2.0 lower | Medians 1.7 lower, but a write's p99 33 for 22 |
| The same but for the generator, which a cell does not control | Medians 1.1 to 1.6 lower | A write's p99 29 for 22 |
| Only monitors and gateways so | Medians 0.8 to 1.1 lower, the p99 much the same | A write's p99 27 for 22 |
| Standbys on their own processors | Medians 0.2 to 1.5 lower | Nothing |
| Slices of 0.1 or 0.3 ms for all but executors | The p99 from 0.6 higher to 2 lower | Nothing |
| Standbys at idle priority | Medians 0.3 to 0.6 lower | A higher p99 |
| All executors at idle priority | Medians 0.5 to 1.6 higher | Medians of 33 |
| Standbys on one thread | Medians up to 0.6 and a write's p99 0.9 to 2.1 lower, in four runs | Medians 0.1 to 0.9 lower |
| Seats on five threads; the leader on two | Nothing | Reads of 10 and 16; of 7.2 and 7.8, for 6.7 |
| Followers on one thread, the generator on three, a timer slack of 2 µs in seats | Nothing steady | Nothing steady |
| Rounds 0.8 ms apart, with reads sent along with them | Medians 0.4 to 1.2 lower, for 1 to 2 cores | Medians 0.8 lower |
| Submissions 0.1 ms apart; more goroutines for reads; no plans for reads | Nothing | Nothing steady |
| No sync of Raft's log or the journal, only to see | A write's median 0.9 to 1.7 lower, and its p99 the same | 2.6 lower, and the same |
| The executing worker locked to its thread | It ends an executor, since Go's coroutines forbid a change of locking | The same |

We had guessed that the disk made the calm tail, and the trial without syncs shows that it does not. One thread for standbys seemed the most promising of these. It was left out because
its cost to a resync and to a promotion was not measured.

## The ceiling

Offered 600,000 a second, a cell answered 156,000 in one run. The leader's loop was 72% busy, as it is at the rated load, and the seats' executing workers 82 to 92%. So `Apply` still sets the ceiling.
The leader spent 15% of its time writing to sockets, 7% decoding, 7% checking signatures and 5% finding timers in the tally.

## Spacings and threads, a second time

The guess was that the stacked spacings add up to much of the wait. It was wrong: shorter ones gain nothing, since the wake-ups that they add cost as much.

**Method.** Each of a dozen switches was on or off by a hash of the wall clock's second, so every process agreed without a message. A robust regression over 60 to 90 seconds of one run
then gave each switch's effect by itself. The loads were `leases` and the drawn workload 34980, and a pair of figures is for those two. On a quiet host the standard error was 1% for a median or for cores, and 2 to 3% for a p99.
The rows marked * are from a host that withheld 5 to 6% of the time, where it was 6 to 10% for a wait. Most of the switches are in "process: try spacings and threads as switches drawn each second", which the next commit removes.

| Kept | Waits | Cores |
|---|---|---|
| A gateway spaces its submissions on average, and no longer each from the last. A frame of keepalives had made the next frame wait for a timer. | The same | Gateways −8%, −10% |
| The generator has 4 threads for 9 at the rated load. | A read's median −8%, −5%; a write's −4%, −2%; the send lag's p99 −25% | Generator −9%, −9%; gateways +3%, +4% |

| Not kept | Waits | Cores |
|---|---|---|
| The generator's bursts 0.25 ms apart, for 0.5 * | The same | Generator +10%, gateways +11% |
| Rounds 1.2 ms apart, for 1.8 * | A write's median 0, +10% | Monitors +3% |
| Rounds 2.5 ms apart | A write's median +11%, +10% | Monitors −6%, executors −3% |
| Reads 0.5 ms apart, for 0.9 * | The same | The same |
| Reads 1.4 ms apart | A read's median +4%, +7% | Monitors −3% |
| Waiting reads sent with each preview; a gateway on one thread until that is 80% busy | Within 4%, either way | The same |
| The loop writes to links for 4 ms, for 0.5 | Medians +1 to +4% | The same |
| The leader on 2 threads *; on 5 | +10%; +2% | Monitors −7%; +5% |
| Followers on one thread, which a hung sync would hold up | The same | Monitors −5% |
| Standbys on one thread * | +5%, −3%, so the earlier gain did not come again | The same |
| No collections in gateways, or in monitors * | The same p99 | The same |
| Slices of 0.1 ms for all but executors | The p99 −3 to −7% | +1 to +5% |
| Monitors at nice −10 | A write's median −6%, −5%; its p99 −6%, 0 | Monitors +5% |
| All but executors at nice −10 * | The p99 −23%, −12%. With 8,000 connections the waits doubled. It needs a privilege. | Monitors +5% |
| All but executors bound to a few processors each * | The p99 +33% | Theirs −15% |

A profile of the rest is flat. A gateway spends 17% of its time in the scheduler and 23% reading and decoding its links, of which the kernel's part is a third.
The leader spends 23% writing to links, 16% in the scheduler, 6% on signatures and 3% on the timers' tally. None of these was changed.
After both changes one run of `leases` had medians of 4.3 and 8.8 ms, and 1.5 cores for gateways, 2.2 for monitors and 1.9 for the generator. Its host withheld 4%.
