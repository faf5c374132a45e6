# A cheaper tally of timers

**The problem.** With 150 million files and 50,000 expiries a second, the leader's loop was 0.89 busy, and the tally was 37% of that, mostly in Go's map.

`BenchmarkTally` takes a timer through three reports, its decision and its execution. The cost depends on how much the tally holds. A third seat that reports after the decision was executed
leaves every timer there for up to 6 s, and each report hashed its timer up to three times. The least is four hashes and about two cache misses, which we estimate at 250 ns.

These are ns a timer, and in brackets the longest tick in ms. Each is the range of three runs, alternating with the old code, on four cores of a busy machine.

| | Steady | Third seat lags | Long queue | 170,000 a second | Cliffs of 400,000 |
|---|---|---|---|---|---|
| A map, and a heap of timers | 435–490 (1.6) | 1,075–1,465 (2.1) | 635–745 (1.3) | 1,873–2,145 (4.7) | 1,234–1,274 (6.3) |
| A heap of deadlines instead | 320–325 (1.2) | 950–1,069 (1.8) | 443–649 (1.8) | 1,589–2,272 (6.8) | 874–1,077 (7.8) |
| That, and one flat table | 207–243 (1.4) | 385–556 (20) | 240–344 (1.8) | 407–596 (37) | 462–517 (15) |
| The flat table, fetched 32 at a time | 242–259 (1.1) | 415–487 (17) | 340–342 (2.2) | 415–518 (35) | 425–449 (16) |
| 256 tables, chosen mostly by deadline | 220–275 (1.1) | 376–486 (1.2) | 411–652 (1.5) | 385–562 (3.2) | 736–865 (9.7) |
| **256 tables, chosen by hash** | 214–222 (0.8) | 530–622 (2.2) | 285–398 (2.0) | 687–858 (4.1) | 699–830 (4.6) |

One flat table is fastest on average, but the leader stands still while it grows, which clients would see. Choosing by deadline keeps the busy tables in the cache, but a cliff makes them all grow at once.
They are the commits "timers: tally in one flat table, and queue by deadline" (129c359e) and "timers: split the table by deadline, since one took 30 ms to grow" (7e2e9f99). We chose by hash, since the worst wait matters most.

The tally stays on the loop. In this benchmark it takes 1 to 3% of a core at the rated load, and up to 15% at the expiries of 400,000 operations a second. A worker would add two hand-overs to each report.
But the large run spent about 6,500 ns on a timer, over four times what the benchmark shows for that code. We do not know why, and that run has not been repeated.

A round's decisions are still ascending. Timers of one deadline that need several rounds now go in the order in which they were seconded.
