# Timers: a report for each, or a watermark for each tick?

At 50,000 expiries a second the leader tallies 150,000 reports, and writes each decision into its log. A
watermark would make both a single number.

- **A report for each timer** (kept). Two seats report `(timer, deadline)`, and a round lists the decision.
- **A watermark and a digest** (commit 192abb5, on 626628a). Each tick a host reports the deadline through which
  all its timers have fired. A round carries the second-highest. Each host decides what its own machine has
  fired up to there, and the vote digests the timers that ended. No variant was changed.

Three things shaped the watermark:

- Seats fire different sets, because a renewal races the timer. They differ only in void decisions, which
  change no record, so those stay out of the digest. That is also why the digest is in the vote and not in the report.
- A variant has 20 ms to fire a timer, so a host can vouch only for the lease time of 20 ms ago.
- A seat that replays would have to wait those 20 ms again and again. The host puts its machine's clock forward instead.

## Measured

The load was `leases` with 1,000,000 files at 120,000 operations a second, 5 s of warm-up and 15 s of load,
with an active killed at 15 s: `ledgerline-lab run W.json --no-verify --json`. It ran on a quiet 32-core
machine, runs alternating, three of each. All are listed, in order. The earlier series used slower code, and
in its first pass the machine's host took processor time from it, which hurt the unchanged code too.

| On 626628a | Each timer | Watermark |
|---|---|---|
| Cores, all processes | 16.1, 14.9, 14.7 | 15.6, 14.3, 14.6 |
| Cores, executors | 8.5, 7.6, 7.5 | 8.0, 7.2, 7.3 |
| Cores, monitors | 2.7, 2.7, 2.6 | 2.7, 2.6, 2.7 |
| Write p50, ms | 9.9, 9.2, 9.1 | 9.7, 8.5, 8.9 |
| Write p99, ms | 23.3, 18.4, 19.7 | 20.6, 19.2, 19.5 |
| Worst window's p99, ms | 28.9, 19.7, 20.9 | 22.0, 20.9, 20.7 |
| Kill to three-way voting, ms | 235, 196, 236 | 215, 195, 203 |
| Expiry lateness p99, ms | 19, 15, 15 | 39, 39, 39 |

| Earlier, on a5573e9 | Each timer | Watermark |
|---|---|---|
| Cores, all processes | 19.4, 18.8, 18.4 | 18.9, 18.0, 18.5 |
| Cores, executors | 9.1, 8.5, 8.3 | 8.7, 8.1, 8.3 |
| Cores, monitors | 2.8, 3.0, 2.9 | 2.8, 2.8, 2.9 |
| Write p50, ms | 21.0, 9.7, 10.0 | 14.3, 9.2, 9.2 |
| Write p99, ms | 166, 20.6, 26.4 | 28.8, 22.3, 20.2 |
| Worst window's p99, ms | 170, 21.6, 30.2 | 31.2, 25.1, 21.6 |
| Kill to three-way voting, ms | 2509, 335, 303 | 344, 280, 290 |
| Expiry lateness p99, ms | 191, 19, 23 | 47, 47, 47 |

The medians favour the watermark by about 0.4 cores, which is within the spread of the runs. The monitors'
cores did not move. In three profiles of the kept design, the tally took 0.07, 0.10 and 0.09 of a core. That
is four or five times the design's estimate of 2%, and still under 1% of the cell.

The alternative passed a lab run at 3% of the rate on a shared, busy machine, with a pause, a lie, a killed
active, and the monitor's leader killed and then cut off (198,863 answers checked). The same run on the
earlier base reported three creations with empty answers. That fits a bug of the checker, which 43a89f9 fixed
between the two bases. The simulator's oracle reads decisions from the log, so the commit teaches it to derive
them. It then passed 399 of 400 seeds, and the base all 400. Seed 375 ejects a healthy executor as late. The
alternative only exposed that bug, which has since been fixed ([a-liars-leeway.md](a-liars-leeway.md)).

## Choice

A report for each timer. The watermark saves nothing that we could measure, and doubles the lateness of
expiries. By construction it also gives up four things:

- A round's decisions are unbounded: 250,000 leases with one deadline end in one round.
- A variant that fires a timer 21 ms late is Wrong and is wiped. With reports it has 2 s, and is only Late.
- The log no longer says which leases ended.
- As built, a seat that withholds its watermark is not judged.
