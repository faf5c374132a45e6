# How late is late?

`judge.LateTicks` is how long a seat may owe what its peers have delivered. It was measured before [overtaking](overtaking.md). A short deadline ejects
executors that only paused. A long one leaves two-way voting for longer after a hang. The promises bound it on
both sides: a pause of 300 ms ejects nobody, and three-way voting returns within 5 s.

## Measured

The load was `leases` with 1,000,000 files at 120,000 operations a second, 5 s of warm-up and 15 s of load, on
626628a. An active paused for 300 ms at 6, 8, 10 and 12 s, and one hung for good at 16 s. It ran on a quiet
32-core machine, runs alternating, three of each. All are listed, in order.

| | 250 ms | 500 ms | 2 s |
|---|---|---|---|
| False ejections in four pauses | 4, 4, 4 | 0, 0, 0 | 0, 0, 0 |
| Longest time to three-way voting, ms | 532, 462, 491 | 729, 676, 719 | 2184, 2163, 2228 |
| Worst window's p99, ms | 25.7, 22.4, 21.9 | 21.5, 113.7, 23.8 | 23.4, 22.7, 23.0 |
| Refused or unknown | 0 | 0 | 0 |

The false ejections at 250 ms break a promise, and void those runs. We did not find the cause of the 113.7 ms.

## Choice

2 s stays. Restoring takes the deadline plus about 200 ms, so 2 s uses under half of what P5 allows, and
clients do not notice the wait: the other two seats answer.

500 ms passed, and would restore 1.5 s sooner. But twelve pauses on a quiet machine, with a state that fits in
memory, say little about a margin of 200 ms. A seat must also work off what gathered while it stood still, and
storage engines stall for longer than that. Even 2 s is not always enough: on a shared machine with four times
as many runnable threads as cores, a healthy executor was ejected as late while its cell was starting (on
a5573e9).
