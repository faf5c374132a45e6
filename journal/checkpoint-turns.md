# Checkpoints are taken up in turn

**The problem.** The p99 was twice the median even with no fault and no logged stall. A checkpoint is cut every 250 ms, and all nine
executors then fetched, synced and applied it at the same moment. A disturbance of 25 ms in every 250 is a tenth of the time, and so owns the p99.

To test that, the slowest 2% of rounds were sorted by how long after a cut they were proposed, in steps of 25 ms (quiet 32-core machine, `leases`):

| Run | 0 | 25 | 50 | 75 | 100 | 125 | 150 | 175 | 200 | 225 |
|---|---|---|---|---|---|---|---|---|---|---|
| All at once | 16 | **49** | 26 | 11 | 15 | 8 | 8 | 3 | 5 | 3 |
| | 11 | **90** | 34 | 3 | 2 | 1 | 0 | 1 | 0 | 4 |
| | 28 | **97** | 13 | 6 | 0 | 0 | 2 | 0 | 0 | 2 |
| In turn | 9 | 7 | 4 | 4 | 18 | 14 | 21 | 25 | 25 | 16 |
| | 23 | 5 | 11 | 4 | 18 | 16 | 25 | 18 | 24 | 1 |
| | 26 | 8 | 14 | 6 | 11 | 14 | 6 | 13 | 31 | 9 |

**The choice.** Each executor waits its own share of 200 ms after a certificate. It matters twice. Nine bursts no longer meet on
the disk. And the three seats are no longer held up together: a vote needs two, so a delay that strikes one at a time costs
nothing. The shares step by the golden ratio, which spreads any number of executors evenly and keeps the first three far apart.
Nobody waits who is behind, or who has just been given a seat.

A round's time from gathering to the second reply went from a p99 of 18.9, 14.5 and 13.1 ms to 10.9, 9.4 and 9.4. About 1.5 ms of that is
[previews](previews.md), which were measured in the same runs.

**The price.** A standby is up to 200 ms staler, so a promotion may apply two checkpoints where it applied one.

**Not done.** The three seats still merge and sync their own changes together, right after the cut, because a promotion waits for that
certificate. It is the bump in the first column.

**A wrong guess.** [checkpoint-interval](checkpoint-interval.md) counted what checkpoints cost in processor time, found it small, and
we stopped looking. What hurt was not how much they cost, but when.
