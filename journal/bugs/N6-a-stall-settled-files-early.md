# N6: after a stall of the leader, a vault's file settled early

**How it showed.** On the clock alone: after a stall of 400 ms and a long round trip, the stamp gained 400 ms on true time.

**Cause.** The stamp ran on by what the leader's clock had measured, and so made up for a stall just after a write had been dated by the old stamp. A leader's clock that raced did the same.

**Fix.** The stamp runs on by one tick for each tick, and ticks that were missed are not made up.

**Cost.** With monitors far apart, a leader that misses a share of its ticks stretches leases by that share. Monitors in one room see no change, since proven time sets their pace.
The stamp can still gain the 40 ms by which timers are decided ahead. A leader whose timers fire too fast can still gain its lead, which is 0.5 s at most, and only where monitors are far apart or answer late.

**Test.** `clock.TestAStallOfTheLeaderSettlesNoFileEarly` and `clock.TestNoFileSettlesEarlyWhateverTheDelaysAndOneClockDo`.
