# Long times without three votes

`ledgerline-lab faults` had twice shown six seconds without three votes, and replays of those seeds did not ([rare-failures](rare-failures.md)).
So we ran 162 fresh seeds of four minutes, each alone on a virtual machine of four cores, and kept the logs of every run that failed or had an
outage of over 5 s. There were 19,058 faults and 3,636 ejections, none of them false, and no wrong answer. The machines vary, and so do the times.

| Programs | One machine | The same with `--power-loss` | `--machines 3` | Failed |
|---|---|---|---|---|
| Commit 01824be | 9 | 19 | 27 | 1 |
| With the mended start, and then further fixes | 15 | 47 | 45 | 2 |

Of the runs with power loss, 27 also had a rotation every 5 s and 5,000 operations a second, as one of the two old seeds did. The last 47 runs were of
commit 1be2ff4, which has all three fixes below, and none of them failed.

## What the 473 outages were

A script sorted them by the state in which each spent most of its time, from `faults.log` and the nodes' logs. Some 50 were read line by line, chosen for
being the least explained by their faults. The longest took 23 s, under faults that followed each other without a pause.

| Mostly | One machine, before | After | Three machines, before | After |
|---|---|---|---|---|
| **An executor's process took seconds to start** (counted here if it overlapped by a second) | **13** | **0** | **18** | **0** |
| All monitors were off or paused | 8 | 17 | 7 | 15 |
| Two monitors had a fault | 1 | 7 | 18 | 30 |
| One monitor had a fault, and another was demoted or waited to be admitted | 9 | 9 | 82 | 117 |
| There was a leader, and a seat did not vote | 6 | 20 | 26 | 70 |

The fourth row is the [price of three monitors](../docs/operating/DEPLOYMENT.md#monitors), and `--machines` aims its faults at that case. A monitor whose disk has
stopped failing can also wait up to 2 s more for its warden's next try.

## The slow start

In seed 310014 the machine was off for 1 s, and the third vote was missing for 9.6 s. One executor wrote its first line of log 7.5 s after its warden had started it.
We first suspected its variant's store, but every variant did it: 111 of 6,417 starts took over a second, and up to 9.5 s, where the median was 0.1 s.

An executor reserves 1.5 GiB of heap to have it put on huge pages, and meant never to touch it. But Go clears the whole of a new slice if any of its pages was in
use before, and whether one was is chance. The collector's ballast had the same flaw. Both now come from a `strings.Builder`, whose memory is never cleared.
Taking the heap in small pieces would only have bounded the damage. `TestAStartTouchesNoneOfTheMemoryThatItSetsAside` forces the chance, and saw 1,664 MiB touched before the fix.
Afterwards, none of 10,227 starts took a second.

Both old seeds killed the whole machine, so this fits them, and would explain why their replays were quick. Their logs are gone, so it cannot be proved.

## What is the judge's

In some outages of the last row no standby of a fitting variant was left. The others that we read were these, under the first judge. [Overtaking](overtaking.md) brings each within 5 s:

| Seeds | What happens |
|---|---|
| 310114, 310220, 311224 | A seat dawdles or syncs slowly, by 0.2 or 1 s. It does not count as voting, and is not late enough to be replaced. |
| 310013, 311220 | A seat is cut off while the whole cell restarts. It keeps its seat until the fault ends, 5 s after the election. |
| 310109, 311317 | A seat has lost its store. It is replaced only after 2 s of silence, even when that leaves no majority. |
| 310018, 311120, 311312 | A successor is seated at a checkpoint that it cannot get. There is no majority for 1 s, until it is seated at an older one. |

## The three failed runs

In all three the cell was out of reach or not whole at the end, because of ports.

- **Seeds 311007 and 311113.** An executor could never listen again after a restart, since its port was in use. Those kernels give outgoing connections the ports from
  16384, and `up` took it for granted that they begin at 32768. It now reads the range.
- **Seed 310008.** After a power cut the cell was healthy, and its clients never found it again. `up` had found ports taken and moved its nodes, as it did in 6 of 22 such runs
  with logs. The lab took a killed process for gone once its first thread was, and the warden's lock, which otherwise covers that, had gone with the old mount. The lab now
  waits for the last thread, and no port was seen to move in 21 such runs. We inferred who held the ports, and did not observe it.

## Left as it is

After a power cut, 23 nodes found their data damaged. Each had been rolled back earlier in its run, by a copy that the lab does not sync, which is the
likely cause. The cell coped, but this could hide a store that does not survive a power cut.
