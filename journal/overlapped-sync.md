# The executor's sync: after the monitor's commit, or alongside it?

A write waits for two syncs in a row: the monitors' log, and then the executors' journals. P1 needs both, but
not in that order.

- **After the commit** (what runs today). A seat executes only committed rounds.
- **Overlapped** (commit bdecbb9, on 626628a). The leader sends a round when it proposes it. A seat executes,
  journals and syncs it, but holds back its replies, vote and checkpoint until the leader confirms the round's
  hash. So a reply is still committed and durable before it leaves, and P1 holds. A machine cannot undo a round,
  so if another is committed in its place, the seat drops the machine and replays from its last checkpoint.

## Measured

One client, one request at a time (`ledgerline-lab latency --count 1500`), in ms:

| | After the commit | Overlapped |
|---|---|---|
| Write p50, on 626628a | 2.48, 2.30, 2.37 | 1.99, 1.89, 2.11 |
| Write p99, on 626628a | 3.47, 3.02, 3.22 | 2.72, 2.59, 2.85 |
| Write p50, on a5573e9 | 2.80, 2.54, 2.35 | 2.22, 1.80, 1.96 |
| Write p99, on a5573e9 | 3.73, 3.65, 3.18 | 2.98, 2.46, 2.72 |

The load was `leases` with 1,000,000 files at 120,000 operations a second, 5 s of warm-up and 15 s of load,
with an active killed at 15 s: `ledgerline-lab run W.json --no-verify --json`. It ran on a quiet 32-core
machine, runs alternating, three of each. All are listed, in order. The earlier series used slower code, and
in its first pass the machine's host took processor time from it, which hurt the unchanged code too.

| On 626628a | After the commit | Overlapped |
|---|---|---|
| Cores, all processes | 16.1, 14.9, 14.7 | 15.6, 14.9, 16.0 |
| Write p50, ms | 9.9, 9.2, 9.1 | 7.9, 7.3, 8.3 |
| Write p99, ms | 23.3, 18.4, 19.7 | 17.4, 15.9, 18.0 |
| Worst window's p99, ms | 28.9, 19.7, 20.9 | 18.6, 17.5, 18.9 |
| Kill to three-way voting, ms | 235, 196, 236 | 227, 208, 220 |

| Earlier, on a5573e9 | After the commit | Overlapped |
|---|---|---|
| Cores, all processes | 19.4, 18.8, 18.4 | 19.7, 19.8, 19.8 |
| Write p50, ms | 21.0, 9.7, 10.0 | 61.4, 9.2, 8.3 |
| Write p99, ms | 166, 20.6, 26.4 | 167, 22.0, 23.7 |
| Worst window's p99, ms | 170, 21.6, 30.2 | 170, 23.7, 26.1 |
| Kill to three-way voting, ms | 2509, 335, 303 | 5230, 298, 283 |

The 5,230 ms of that first pass broke P5. We put it down to the host, since the unchanged code took 2,509 ms
in the same pass, but did not prove it. No other run in these tables broke a promise.

The alternative passed a lab run at 3% of the rate on a shared, busy machine, with a pause, a lie, a killed
active, and the monitor's leader killed and then cut off (199,384 answers checked). No round was overruled in
that run. It passed 400 of 400 simulator seeds, once the oracle had been taught that a tentative round is not
yet committed.

## Choice

Overlapping is faster. On 626628a it takes 0.4 ms (16%) from a lone write and about 2 ms (12%) from the p99
under load, and its worst run beats the other's best. It alone kept every run's worst window under 20 ms. It
may cost up to a core.

It is not in use, because its price in faults is not known:

- A leader that falls with a round sent and never committed makes all three seats replay at once. That should
  cost at least a promotion's time with nobody serving, against a limit of 1 s. It was not measured under load.
- A journal's head may be a round that was never committed. A monitor with an old disk relies on those heads, and
  79c510c has since tightened that very rule to close a hole in P1. A port past it passed 600
  simulator seeds and the same lab run at 5% of the rate. The fault tests in `test/` were not run on it.
- After a restart, an executor cannot hold a later leader to the tentative round at the head of its journal.

## Built again, and tried through a leader's fall

Commit 0c9fd1e8 ("executor: execute and journal a round while Raft commits it") has it on top of [previews](previews.md) and [reads outside the log](reads-outside-the-log.md), and the next commit removes it.
A preview is executed, sealed, signed for and synced as a *tentative* record, which neither the head nor `recover` sees. Nothing leaves until the commit. The true entry goes to disk with the next sync.

The load was `leases` with 300,000 files at 15,000 a second, on six cores of a busy machine. The leader was cut off from the other monitors for a second, and later killed. Runs alternated, and the checker found no violation.

| ms | After the commit | Overlapped |
|---|---|---|
| A lone write, p50 | 2.35, 2.35, 2.22 | 1.99, 1.50, 1.72 |
| Write p50 under load, before the faults | 15.5, 10.8, 16.9 | 12.1, 7.9, 9.2 |
| The longest write when the leader is cut off | 166, 131, 319 | 281, 176, 188 |
| The longest write when it is killed | 150, 113, 89 | 110, 133, 135 |
| Worst window's p99, writes | 120, 99, 252 | 217, 124, 133 |

In a fourth run, whose logs were kept, the killed leader's rounds were all committed by its successor. The cut overruled one, and all three seats dropped their machines within a millisecond. They needed 10 to 26 ms
to start new ones, and executed 92 rounds again. That is up to half a second of load, so its cost grows with the rate, and the noise hides it at this one.

It was then tried at the rated load, on a quiet 32-core machine: `leases` on 2 million files for 25 s, with the same two faults, in three alternating pairs. Nothing was refused.

| ms | After the commit | Overlapped |
|---|---|---|
| Write p50 | 10.1, 9.1, 8.9 | 8.9, 8.9, 8.6 |
| Worst window's p99 | 91, 65, 77 | 545, 467, 315 |
| Longest time with no reply | 92, 87, 108 | 560, 487, 340 |

**It stays out.** It takes a fifth or more from a lone write's wait, but at the rated load only 2 to 4% (12% beside the one run whose host was busy), and a leader's fall costs six times as much.

- It weakens what an executor's disk proves. When a reply leaves, no executor has durably recorded that its round was committed. After a power cut, monitors with old disks could then lead on without the last
  confirmed writes, where today the executors refute them and the cell stops. If heads claimed tentative rounds instead, an ordinary election could stop a sound cell. The way out would be for a leader to adopt such rounds, which is a new protocol of recovery.
- Elections now come after 50 ms, and are meant to be harmless. This makes some of them stop all three seats together.

**Half ways**, neither built. Syncing only the preview during the commit was thought safe, and gained 4% under load and 17% alone in a trial. It has the first fault too, and P1 asks that the reply be logged, not only the round.
Executing during the commit and syncing after it has only the second, unless all four variants learn to undo a round.
