# Cold successors

**The problem.** After [logs went first](logs-go-first.md), the second of a lie still cost writes 70 to 220 ms, and `sweep` sometimes fell behind after the lie or the kill, and refused requests.
Reads were hardly touched at first, and a probe's syncs were slow although little was being written. We had blamed the device's spells, and planned to overlap a write's two syncs.

**How we knew.** Every request of the block device and every sync was traced through whole runs: 32 cores, 120,000 operations a second for 43 s, sown, with a lie at 30 s and a kill at 36.
We had only ever counted what a cell *writes*. It was reading.

| `leases` | Writes' p99, ms | A Raft sync: median; p99, ms | Device busy | Written, MB/s | Read, MB/s |
|---|---|---|---|---|---|
| A calm second | 24 | 1; 6 | 50% | 117 | 8 |
| The second of the lie | 153 | 4; 33 | 95% | 98 | 174 |
| Its worst fifth | | 23; 39 | 100% | 62 | 146 |
| The second after the kill | 668 | 3; 73 | 96% | 72 | 115 |

An executor drops its store from the page cache at each start, since a failed sync may have left pages there that are not on the disk. A standby then reads next to nothing, and so stays cold for good.
Once it has a seat, or replays a dissent, it asks for single blocks in deep batches. The device did 75,000 of those a second at most, and each of a sync's trips queued behind hundreds.
On `sweep` two cold seats needed more than that, so the cell refused 343,312 requests. A cell that was filled and never restarted should be warm, since its stores wrote those pages. One that was sown, imported, upgraded or rebooted is not.

**Warming.** After that drop, an executor reads its store's files from end to end, in the background, with one piece of 512 KiB in flight. It reads as much as its own memory, and goes on while an eighth of the machine's is free.
It rests by the number of executors on its machine: not at all alone, and twice as long as each piece took among nine. The pace of the writers was not used. That learns a device from its quickest piece, and a piece that is already cached would mislead it.
The first version left a store alone that was larger than the executor's memory, and always rested. But a store of 14 GB on a machine of its own needs it most, and has nobody to make way for.

**A bound on the reads in flight.** Warming does little for a store that is many times the memory. So a reader also starts only so many misses before it waits for them: the executors of a machine divide 128, and each has at least 24.
With 24 the device was as busy and read no less, but a sync's median stayed at 1 to 3 ms. A caller may always have one miss, so none waits for another.
A bound that follows the device's latency was weighed and not built. Neighbours would take each other's queues for distance, and raise their bounds in turn. Only 24 was measured: 128 is from arithmetic, for a device that takes a millisecond.

**Measured** as above. Each figure is the worst window of writes in one run, in ms, with the share of the processors that the host withheld. The runs did not alternate, and the host's noise is as large as some of the differences.

| | `leases` | `ingest` | `deposit` | `sweep` |
|---|---|---|---|---|
| Before | 116 (0.2%), 651 (4%) | 78 (0.4%) | | 256,184 refused (0.9%), 343,312 refused (3%) |
| The bound alone | 40 (0.6%) | | | |
| Warming alone | 26 (0.9%) | 52 (2%) | 96 (3%) | 92,805 refused (11%), 53 (4%) |
| Both | 25 (0.3%) | 30 (0.1%) | 62 (0.1%) | 30 (0.1%) |

Warming had ended before the load began. The refusals with it were all in the first 17 s, while the host withheld 4 to 8 cores and the device read nothing.
The trace's scripts and the switches are in commit cee2066f.

**What is left.**

- **A longer run is worse.** In 120 s of `sweep` with both changes (0.1%), no second was over 38 ms through the lie and the kill, and nothing was refused. But from 45 s on came spells of 10 to 17 s, about every 33 s, with seconds of 35 to 75 ms and a few of up to 240.
  The worst window was 219. They were not traced, but [the device's own spells](logs-go-first.md) and the stores' merges are the suspects. The 62 ms of `deposit` was before any fault too.
- In the five seconds after a kill, the restarted executor, the resync and the replays take about five more cores, and reads slow down with writes.
- Not tried: a throttled disk, ten minutes, and a store larger than the memory.

**Wrong guesses.**

- The liar's resync, and the deletion of its store. The resync begins a second later, and discards took at most 2% of the device's time.
- That the memory of a killed process, going back to the virtual machine's host, stalls the device. One trial of four seemed to show it.
- That logs should be written in another way. A warm cell's syncs take 1 ms, with a p99 of 4 to 9, and the `pwrite` before them has a p99 under 0.5 ms.
  On this file system a sync is three requests. In a run of `ingest`, flushes kept the device busy for 17% of the time, the logs' data for 14%, inodes for 10%, and the stores and kept checkpoints for 13%.

**Overlapping the two syncs stays out.** As an upper bound, seats did not wait for their journals' syncs at all. In one run of `sweep` on cold stores the worst window was then 44 ms, where the unchanged code had refused requests.
But that only hid the cold reads. Calm seconds had a median p99 of 23 ms against 25, and [the price in faults](overlapped-sync.md) is as it was. Several syncs in flight for one log could gain no more than that, and were not built.
