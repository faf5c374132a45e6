# A slower beat under load

**The problem.** At the rated load a cell made some 500 rounds and 1,000 batches of reads a second. Each round costs six syncs and thirty messages, whatever it holds. A review's trial with fixed gaps had saved 11%.

**What was built.** The gaps of [paying for work](paying-for-work.md) have a second, flatter stretch. Up to the work of a few busy clients they are as before, so a lone request, and a tool with 64 in flight, wait no longer.
From there they grow to 4 ms between rounds, and 2 ms between batches of reads and between a gateway's submissions, at what is in hand at the rated load.

**Measured** on 32 cores: `leases` with a fifth of its files and sessions, sown, at 120,000 a second for 16 s, with no faults. The switches are in commit 8b6b8d5b. Each row adds to the last.
In the first of three passes the host withheld 11 to 33% of the processors, so that says nothing. It is listed last in each cell.

| | Cores | Worst window, ms | Median read; write, ms |
|---|---|---|---|
| As before | 16.1, 15.9; 14.8 | 18, 20; 144 | 4.1; 8.4 |
| Rounds 4 ms apart | 15.3, 14.2; 15.1 | 22, 20; 89 | 4.7; 11.3 |
| Reads and submissions 2 ms apart | 14.0, 12.7; 14.8 | 22, 20; 59 | 5.8; 11.6 |
| The generator's bursts 1.5 ms apart, not 0.5 | 13.6, 13.0; 14.4 | 23, 21; 36 | 6.6; 12.5 |

The first two were taken. They save 2.6 cores and half the syncs, and add about 2 ms to the worst window of a calm run. The third saved nothing that shows, and its delay counts against the service, so it was not.

**Not tried.** A gap that follows the measured rate and not the work in hand. That work also grows when syncs are slow, which is when fewer of them help most.
