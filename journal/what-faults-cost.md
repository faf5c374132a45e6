# What faults cost on drawn workloads

**The problem.** Workloads that nobody had tuned to had worst windows of 46 to 201 ms, where the aim is 30, or 150 if a leader or a gateway fails. Their calm p99 was mostly under 20.

**Method.** One virtual machine of 32 cores ran 120,000 operations a second, without reading the namespace back. We set each second's p99 beside the nodes' logs,
a trace of the block device and a profile of the whole machine. Waits are in ms. Seed 300549 is a hard tree, with long paths.

## What was kept

**A killed leader was no quicker to replace than a paused one.** Its successor led after 60 to 90 ms, because Linux frees a process's memory before it closes its sockets.
Monitors and gateways now have their heaps on huge pages, and the successor leads after 20 to 30.

**A growing heap stood still.** The first touch of a huge page takes 0.06 ms if the host has backed it before, and 5 ms if not. In the worst seconds of 300549, two seats spent 0.8 of a core each on that.
A goroutine now fetches the pages that the heap will need within a second, up to the collector's goal (`hugepage/ahead.go`). By itself, on 300549 with 2 million files,
it took the p99 of calm seconds from 20–56 (one run) to 19–31 and 19–25. Only a machine's first run shows this, so before each later one we took up the memory that had been touched.

**A new leader waited 15 to 25 ms before its first round**, for two ticks to read the clocks and then for a request. It now does both at once, and proposes within 4 ms.
That showed no gain by itself after a pause (136, for 132), since the backlog then decides.

| 300549 on a million files, three alternating runs | Without those three | With them |
|---|---|---|
| The worst second before any fault | 124, 102, 108 | 31, 40, 52 |
| The second in which a holder is killed | 47, 36, 49 | 41, 33, 45 |
| The leader is killed | 202, 176, 198 | 58, 90, 93 |
| The leader is paused for 2 s | 227, 170, 561 | 152, 170, 189 |
| It wakes | 85, 264, 217 | 92, 159, 175 |
| The worst window | 188, 241, 469 | 108, 152, 172 |

**A monitor's waking cost as much as an election.** Raft sent it all that it had missed, as fast as it could. While rounds are committed without it, it now gains 512 KiB a tick (`monitor/catchup.go`).
The price is that it catches up at 100 MB/s, and that commits wait 50 ms more if the other follower fails meanwhile. The host disturbed these runs, so the evidence is thin.

| The same load, three alternating runs | Before | After |
|---|---|---|
| The second in which a paused leader wakes | 160, 153, 264 | refusals, 25, 28 |
| A follower wakes after 3 s | 85, 305, 101 | 422, 163, 30 |
| Processor time that the host withheld | 0, 1, 0% | 33, 8, 3% |

The run that lost a third of its time refused 542,559 requests, from before its first fault. In the next, the three seconds before the follower woke had 69 to 123.

## What was not kept

Where a setting changed every 3 s of one run, the figures are the range of the writes' p99 over eight or ten seconds.

| Tried | Without | With |
|---|---|---|
| Checkpoints go to the disk in pieces of 256 KiB (c64368ba), on 300549; during a resync on 34980 | 18–24; 14–20 | 18–26; 14–30 |
| 14 threads for an executor, in place of 8 | 18–22 | 19–25 |
| Replays are spread over up to 1.5 s (a7ca934e). The second of an overtaking, in separate runs | 33, 42 | 28, 43, 48 |
| Compressing the kept checkpoints with S2. Only its ratio was measured. | | 69 to 78% of the size |

We had taken the disk for the main cause. A cell writes 300 to 600 MB/s to it, and it is busy for half of the time. On one machine it was 85% busy at that rate, and writes waited 50 to 78.
On another all syncs stalled together for about 100 ms, every 5 s. Neither recurred while the pieces were tried, so they are untested on a slow disk.
A replay turned out to be short, some 0.5 s even when paced. The burst may rather be the standbys' catching up afterwards.

## Drawn workloads

Each ran once, for its full 60 s on 10 million files. None had a refusal, an unknown outcome, a violation or a false ejection.

| Code | Seed | Faults | Worst window | Longest until three votes |
|---|---|---|---|---|
| Before these changes | 300549 | A holder paused, one wiped, the leader killed | 173 | 302 |
| | 219547 | Early timers, a holder wiped, one cut off | 46 | 2,021 |
| | 34980 | The leader paused, a holder killed, one wiped | 124 | 255 |
| | 306806 | A follower and a gateway paused, a corrupt state | 201 | 105 |
| f8df87d5, which has other gains too | 300549 | As above | 83 | 324 |
| | 613449 | A holder cut off, a standby wiped, a follower paused | 21 | 2,018 |
| | 582582 | The leader and a holder paused, a gateway killed | 76 | 127 |
| 6a9a1e77 | 65910 | A corrupt state, a standby wiped, the leader cut off | 58 | 133 |
| | 109131 | A corrupt state, early timers, a holder cut off | **189** | 2,033 |
| | 560893 | A gateway paused, the leader cut off, a holder paused | 76 | 122 |
| | 4893 | A standby and a holder wiped, the leader paused | 69 | 118 |
| | 822247 | A holder wiped, a gateway cut off, a lie | 17 | 177 |
| | 520331, the only one read back | A holder cut off, silent timers, a gateway cut off | 14 | 2,211 |

The first four seeds were picked for their faults. The last eight were drawn at random, and took 13.5 to 21.4 cores. Seven of those met the aim for the window, and five also had three votes within 1 s.
In 109131 writes waited for three seconds after an ejection, far longer than reads did. That suggests the disk, but it was not traced.

## What remains

- **A holder that is cut off, or whose timers are silent, keeps its seat for 2 s**, where the aim is 1. Its challenger executes from 0.6 s on.
  A starved holder is often silent for a second, so we did not shorten that ([the deadline](lateness-deadline.md)).
- After a paused leader the backlog moves as one lump, through gateway, leader and seat in turn. The first round settles 40 to 70 ms after the election.
- On 300549 a resync leaves the machine little slack, and single seconds reach 87.
