# Rebuilds beside the load

**The problem.** On separate machines a rebuild beside the rated load copied 380,000 files a second (FUL6), and the aim is a million.
A review also found, by reading, that a rebuild loads a successor, and that sources drop their guard while the cell brakes. [resync](resync.md) and [bulk-transfers](bulk-transfers.md) describe what there was.

## What bounds the rate

A file is 121 bytes, so the aim is 121 MB/s. Twelve wardens ran as twelve machines on six shared cores, with stores in memory and `ingest` at 6,000 a second. A patched build logged each second what the resync waited for.
That kernel could not delay packets, so round trips of 10 ms were tried only in a model. A range is named half a second ahead, which hides them.

| Bound | Evidence | |
|---|---|---|
| Two ranges a checkpoint while the cell is overloaded | They are 50 MB/s, or 415,000 files. FUL6's cell was braked for much of its rebuild, so this is its likely cause. | Changed |
| The budget | With no fault, late probes to a monitor stopped one rebuild in four for 5 s, and another for 3. Beside a follower at a third of its speed, nothing came for 15 s. No range crossed those links. | Changed |
| The slowest source | The store stood at a range's checkpoint for up to 98% of a second, while its worker idled for a third. Beside a source at a third of its speed, it copied 18 to 75 MB/s for 6 s. | Changed |
| The storing worker of the new copy | On separate machines, with 167 million files and a calm cell, `lsm` did 1.05 million a second with that worker 87% busy. A tenth of that was the host's counting and sifting. | The tenth was moved. **The rest is the bound now.** |
| The sources' scans and hashes | Three of each for a range. On separate machines their workers were 32 to 68% busy, `pagelog`'s the most. | Not the bound |
| The windows | They reach their 42 MiB in about 4 s. | They matter only to a small store. |

On those separate machines the old code did 830,000 files a second over a whole rebuild, with the cell braked for part of it. So the 380,000 belongs to a cell in trouble.

## The changes

No message changes, and a range is believed by the same rules.

**A late range is brought up to date** (`late.go`). The store used to stay at a range's checkpoint until all three sources had answered, so one slow source held up all forty lanes.
It now goes on, and merges the certified changes since then into the range. It still stops after six checkpoints, which are in memory anyway.

In a model with timed workers, one standby took two to four times as long as the others. The old code kept 85% of its pace at worst, and with this change alone 95%. The model's clean pace is 200 MB/s.

**A resync gives way only where it costs something.** It yields to an overloaded cell only if a seat shares its machine: seats that are sources spare themselves, as before. In the model that is 201 MB/s in place of 46.
It follows the gauge only if its ranges can cross a link that is probed, which takes a monitor or two variants at one end, or two sites. The gauge never went by the other links, so none of them has lost a guard.

**One pair of shares**, 8 and 2 ranges a checkpoint, serves both ends. The ninth range is gone, which lowers the ceiling from 1.9 to 1.66 million files a second.

**A successor is spared.** A challenger is asked after the seats, and serves 2 ranges also while a vote is missing. A promotion drops the scans beyond those, where `Start` could wait behind 16 for each variant.
In the model a successor scanned 1,552 ranges in 70 s, and now none. It does not refuse all, since it may be the one honest witness of a range in doubt, and may be a challenger for good.

**A share holds in a cell that seems to have stopped.** A liar got 1,600 scans in a second from a seat, and could from a standby at any time. It now gets 32.
A request beyond the share waits for the next one. To refuse it would have given an honest witness one more reason to be absent.

| Seconds for 12 million files in `lsm`, by the clock, alternately | Before | After |
|---|---|---|
| No fault | 27.4, 25.5, 21.5 | 19.9, 17.5, 21.2 |
| A standby stopped for two thirds of every 0.1 s | 27.6, 25.3, 26.1 | not timed, 18.5, 25.1 |
| A follower stopped likewise | 40.6, 40.3, 34.9 | not timed, 18.9, 21.5 |
| No fault, 1.2 million files, three in a row | 7.0, 14.0, 7.0 | 5.4, 5.6, 5.0 |

Meanwhile a write took 30 ms before and 28 after, with a p99 of 73 and 67, in the median second. Nothing was refused.
The six cores were full, and the machine was crowded with other work. So these show the stalls that are gone, and not the pace on a machine of its own.

## Tried, and not kept

- **One rate that the leader announces**, as the review proposed. It was only weighed on paper. No rate was the bound on a calm cell, and any one figure for the cell brings back what the first two rows above show.
- **Asking a source that owes ranges after the others.** The model's worst case in its first 35 s went from 88 to 93%. That did not seem worth a rule.
- **Asking at a checkpoint's pace in a stopped cell.** The model fell from 201 to 123 MB/s. The old pace was already no higher than in a running cell, so the flood was the liar's, and the cure belongs to the source.
- **Merging a late range on the storing worker** added an eighth to `lsm`'s `Load`. It now runs on the loop, with the counting.

**A wrong measure.** The log's `took` counted ticks, and a busy loop leaves some out: it said 13 s for 20. The meter now counts those too, which also corrects the time left in `status`.

## What stands in the way

- **`Load`, which runs on one worker.** At full size `lsm` spends 45% of its process's time in `Tree.Load`, mostly packing blocks, and 12% on its filters, on 1.4 of 8 cores. It could pack a batch's files side by side.
  By the names in one profile each, `btree` cost the most for a byte: it passes loaded records through its buffers and then drains them, where it could build leaves at once. `pagelog` rewrites and cleans pages within the call. `isam` was the quickest.
- **Where monitors and executors share machines, one signal still serves the cell.** A rebuild that begins just as a machine turns slow waits up to 15 s, for the trial and the slow growth after it.
- **A slow link that machines of one site share** is not seen, if only monitors' probes cross it beside ranges between other machines. Such machines need sites.
- BK1 and L17 are as they were.

## The audit log's backlog (AU3)

It did not show at a fifth of the size and 6,000 requests a second, with 17,000 pages behind: three votes took 0.4 s, and 0.8 without the log. The executors held 9.9 GB against 7.0, and the data folder 7.0 GB against 3.5.
A standby's live heap was 220 to 330 MB of its 1.1 to 1.3 GB, and package `checkpoint` had 16 to 22 MB of any that was looked at. So the memory is not the kept checkpoints'. The cause of the 17 s was not found.
