# LIM2: lease time crawled under a slow leader

**Found by** independent testing of the limits on 1270936f.

**How it showed.** With stops of the leader of 0.2 s, a dead client's lease of 3 s lasted 15 to 17 s, while the cell answered everything.

**Cause.** A tick added at most 40 ms of lease time.

**Fix.** The leader [gives way](../a-slow-leader-gives-way.md). If no monitor is faster, [its stalls are made up](../lease-time-in-a-slow-cell.md).

**Tests.** `sim.TestLeaseTimeKeepsItsPaceAmongSlowMonitors` and `TestLeaseTimeStopsForAnOutageAmongSlowMonitors`.
`clock.TestStallsThatAreMadeUpEndNoLeaseAndSettleNoFileEarly` and `TestNoLeaseEndsEarlyThoughAStallIsWronglyMadeUp` hold it to the promises.
