# A cold successor

**The problem.** One run of `sweep` at the rated load refused requests after a kill, on a quiet machine. And in the second of a lie writes waited 70 to 220 ms, though two honest seats agreed ([logs-go-first](logs-go-first.md)).

## The cause

We ran `sweep`, sown, on 32 quiet cores, with a lie at 12 s and a kill at 18. The leader printed its gate ten times a second, beside the device's counters. One run of two refused requests, and the other had waits of 550 ms for 2.5 s.

1. **A standby had little of its store in the page cache.** Each start dropped the store's pages (`osdisk/settle.go`), a sown store's first start too, and nothing read them back until it executed.
2. So the successor reads about 300 MB/s at random. After a lie three replays begin beside it, each with dozens of rounds being prepared at once. A `Prepare` then took 100 to 290 ms.
3. **The logs' syncs queue behind those reads.** A flush took 2 to 5 ms in place of 0.1, and a write meets two. That is the second of a lie. After a kill the same came a second later, when the replays had waited for the successor.
4. In the run that refused, the successor was 0.5 s behind after 0.8 s, and got a rival, which was as cold. The floor then held the cell to 30% of the load, by the slower of the two, and was still braking 5 s later.

A filled cell's standbys wrote their own files, and so are warm until they restart. That may be why no filled run collapsed.

## What was kept

- **A replay is prepared in one lane.** It has 30 s, and nobody waits for it.
- **The cell does not wait for a holder's rival**, unless it is full. In the simulator, with a successor that is cold for 1.5 s and a rival that stays so, the longest wait fell from 550–600 ms to 345–370.
- **Nor does it wait for a store** during a succession. That was found by reading, and not measured.

The same workload ran alternately, with cold standbys, and with the last two changes in both builds. Those two alone did not prevent the collapse.

| A replay is prepared in | Refused | Worst window, ms | Writes' p99 in the second of the lie | Withheld by the host |
|---|---|---|---|---|
| Six lanes | 226,774; 251,791 | infinite | 91; 125 | 0.7%; 3.8% |
| One lane | 0; 0 | 116; 143 | 52; 72 | 0.4%; 0.5% |

With one lane no successor fell behind, and three votes were back within 386 and 454 ms. The worst window is then the two seconds in which the killed executor opens its store again. No test guards the one lane.

## What failed

The simulated cell is rated for 10,000 and offered 8,000. A successor does half or a quarter of that for a time.

| It is cold for | Longest wait; refused | If it begins again (fe76490b) |
|---|---|---|
| 1 s | 140 to 240 ms; 0 | 29 to 39 ms; 0 |
| 2 s | 810 to 1,180 ms; up to 9,057 | 40 to 43 ms; 0 |
| 3 s | 1,255 to 1,355 ms; 10,705 to 13,421 | 41 to 47 ms; 0 |

**To begin again.** For its first 3 s, a successor that had fallen behind gave its seat back and started from a fresh checkpoint. Only then was the load lowered. That won in the simulator, and **lost badly on real processes**:
both runs answered about 75,000 a second on average, where the old code had 112,000 and 120,000. Each new beginning leaves rounds with two votes, which are replayed, and brings a rival. All of those read from the one device, which the simulator does not model.

**A rival that is named a second later** (d742fafa) would leave the device to the successor. But it then has its trial at the lowered load, and in the simulator it overtook a healthy successor.

**Not to lower the load for a successor that gains** changed none of eight simulated runs.

## What remains

- A successor that cannot do the load for over a second still makes clients wait, and after about 2 s has requests refused. The table's first column stands.
- None of this warms a standby. It matters most where that cannot be done, as when the stores do not fit in memory.
- In one simulated run of eight with a successor that stays too slow, the third vote lapsed again after 8.9 s, where it had not before. Another such run lapsed at 5.6 s, before and after.
