# N6: after a stall of the leader, a vault's file settled early

**How it showed.** On the clock alone: after a stall of 400 ms and a long round trip, the stamp gained 400 ms on true time.

**Cause.** The stamp ran on by what the leader's clock had measured, and so made up for a stall just after a write had been dated by the old stamp. A leader's clock that raced did the same.

**Fix.** The stamp runs on by one tick for each tick, and makes up for 35 ms at most of those that were missed in a row.

**Cost.** With monitors far apart, a leader's stalls stretch leases by their length. Monitors in one room see no change, since proven time sets their pace.
The stamp can still gain the 40 ms by which timers are decided ahead. A leader whose timers fire too fast can still gain its lead, which is 0.5 s at most, and only where monitors are far apart or answer late.

**Test.** `clock.TestAStallOfTheLeaderSettlesNoFileEarly` and `clock.TestNoFileSettlesEarlyWhateverTheDelaysAndOneClockDo`.

**Attacked.** The first form of the fix made up for no missed tick, and so broke the limit of 3 s for a lease of 2 s with 100 ms between monitors. On four cores beside eight busy loops, leases lasted 2.8 to 3.05 s, against 2.5 to 2.6 s before it.
So short runs of missed ticks are made up again, by the count of the loop that leaves them out (`clock.TestABusyLeaderStretchesNoLeaseWithMonitorsFarApart`, in which the lease lasted 4.2 s without that). Under more load than before, leases then lasted 2.6 to 2.9 s.
That count comes from the machine's timers, so it is no safer than the ticks are against an oscillator that races. The round trip is counted in ticks too, so a leader that misses half of them still stretches leases, as it did before.
