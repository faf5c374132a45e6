# A beat that follows the cell

**The problem.** [The slower beat](a-slower-beat.md) saved cores, and took the median write of `leases` from 8 ms to 12. Its gaps follow the work in hand, which is as large in a quick cell at the rated load
as in a slow one at a fraction of it. So a cell with half its machine idle waited as long as a starved one.

All runs are of 120,000 a second on a virtual machine of 32 cores, unless more is said. Waits are in ms. The switches and the tracing are in commit dabc441d.
In the trials the settings took turns by the second within one run without faults, and a figure is the median of five or six seconds. A p99 is good to about 1 ms.

## Where a write waited

On ca4cafae, with `leases` and 0.3% withheld, the stages' medians were 2.1 at the leader, 2.3 for the commit, 4.5 in the seat, and 0.3 for each of three hops. A sync took 0.5.
So the gap costs twice: a write waits for its round, and then for all the others in it.

| Fixed gaps: rounds; submissions; reads (0.1% withheld) | Read p50; p99 | Write p50; p99 | Cores |
|---|---|---|---|
| 4; 2; 2, as before | 6.7; 13.6 | 12.9; 22.5 | 14.1 |
| 4; 0.5; 0.5 | 5.4; 12.5 | 12.1; 20.4 | 15.2 |
| 1.8; 2; 2 | 6.0; 12.6 | 9.9; 19.3 | 15.3 |
| 1.8; 1; 0.9 | 5.2; 12.2 | 9.4; 17.8 | 16.4 |
| 1; 0.5; 0.5 | 4.4; 10.6 | 8.1; 16.4 | 17.7 |
| 0.5; 0.25; 0.25 | 4.1; 11.1 | 7.6; 15.7 | 18.7 |

## What was kept

**A gap is at most a part of the turnaround**, which is how long batches have lately taken to be answered: an eighth between rounds, a sixteenth between reads, and a tenth between submissions.
It is never longer than before. Shorter fixed gaps would have cost a small or crowded machine the time that it lacks. A liar cannot lengthen it, since the second-fastest seat sets it.

| The old gaps, and then the new, in turns (both with short slices) | Write p50; p99 | Cores | Withheld |
|---|---|---|---|
| `leases` on 2 million files, with parts of 1/9, 1/18 and 1/12 | 11.1; 17.7, and 7.4; 13.4 | 13.1, 16.8 | 0.3% |
| `leases` at a twentieth, on four cores | 20.9; 40.5, and 20.8; 41.1 | 3.4, 3.4 | 0.1% |
| `rearrange`, which is short of processors | 32 to 38; 56 to 70, and 29 to 36; 63 to 81 | 24.6, 24.8 | 0.9% |

**Monitors and gateways ask for slices of 0.1 ms.** In a trace of the scheduler, a woken thread of theirs ran after 12 µs at the median and 1.3 ms at the p99, mostly behind an executor, with 15 processors idle.
With short slices they wait a third less. By itself that took a write's p99 from 17.9 to 15.2 in one run, and from 15.0 to 14.4 in another, for no more cores. [Earlier trials](wake-ups.md) found nothing, or as little.

## What was not

| With gaps of 1.5; 0.5; 0.5 | A write's p99 | Why not |
|---|---|---|
| Standbys at idle priority, and short slices | 12.5 for 15.2; 12.6 for 14.4 | A successor could not leave it without a privilege, and a busy machine would starve its standbys |
| Standbys at nice 19 | 14.5 for 17.9 | The same |
| Standbys, or all executors, as `SCHED_BATCH`; shorter slices for seats; standbys on one or two threads | 13.7 to 15.6 for 14.4 | Within the noise |
| Two threads for a gateway and four for a monitor | 17.5 for 17.9 | The same |

## Against ca4cafae

It and 34898546 ran alternately, with `ledgerline-lab run WORKLOAD --seed N --duration 35 --no-verify`. No run had a refusal, an unknown outcome, a wrong answer or a false ejection.

| | Worst window | Median read | Median write | Cores | Withheld, % |
|---|---|---|---|---|---|
| `leases`, 9201 to 9203: before | 26, 25, 25 | 6.1, 6.0, 5.8 | 12.2, 11.9, 11.6 | 14.9, 14.5, 14.2 | 0.1, 0.0, 0.0 |
| After | **28**, 17, 16 | 4.4, 3.9, 3.9 | 8.2, 6.9, 7.1 | 18.7, 18.0, 18.5 | 0.1, 0.0, 0.0 |
| `ingest`, 9211 to 9213: before | 65, 127, 383 | 7.6, 9.1, 6.8 | 14.2, 17.9, 14.0 | 19.3, 18.2, 16.8 | 1.2, 8.4, 0.1 |
| After | 62, 44, 141 | 5.7, 5.6, 4.7 | 11.1, 10.3, 8.7 | 21.1, 20.3, 20.3 | 0.4, 3.9, 0.1 |
| Drawn 920417, 2 million files, sown, 39 s: before | 36, 28, 32 | 8.1, 6.8, 7.2 | 14.1, 12.5, 13.0 | 19.2, 16.7, 17.3 | 0.1, 0.0, 0.0 |
| After | 32, 20, 20 | 5.3, 4.7, 4.6 | 8.8, 7.7, 7.6 | 22.2, 21.7, 21.9 | 0.3, 0.1, 0.0 |

It costs two to five cores, over twice the syncs, and 7 to 18% more bytes at the device. One sown run of `deposit` had a worst window of 40, with 4.4% withheld.
Separate machines were not tried. Nor were thousands of connections, but for one run of which the host withheld 28%.

## What stands in the way

- **A calm second's p99 is 12 to 15**, around a median of 7. No stage owns it: each of two syncs has a p99 of 2 to 3, and so have `Apply` and each hop.
- **The long stalls are the device's.** In the 383 and the 141, all three monitors' syncs took 60 to 130 ms and ended within moments of each other, in spells of up to six seconds, with nothing withheld.
  In shorter ones the seats' syncs were seen to stall with them. All share one virtual disk here, so no order of syncs would help.
  What makes it stall is not known. We suspected the discards that follow a fill, but one stall of 40 ms came with almost none, and 140 MB a second of them caused no stall in another run.
  Five runs traced every request to the device, and none met a stall on a quiet host. So the stores' pacing is neither shown nor ruled out as a cause.
- **After a kill, `ingest` takes 23 or 24 cores** for some seconds, for the successor, the replays and the store that opens again. A second's p99 is then 20 to 45.

## `rearrange`, against 0.7.0

With the seeds 9311 to 9313, run alternately on 32 quiet cores, the worst windows were ∞ (7,396 refused), 295 and 389 ms. Those of 0.7.0 were 614, ∞ and 489. The refusals were not traced.
