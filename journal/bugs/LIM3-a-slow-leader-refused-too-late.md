# LIM3: a slow leader refused too late

**Found by** independent testing of the limits on 1270936f, and in a cell of the full size (FUL3).

**How it showed.** With a leader that ran 5 ms in every 55 and one paused seat, about 1,000 writes ended as `OUTCOME_UNKNOWN`, and nearly all of them ran.

**Cause.** The gate refused a bundle after 0.8 s of the leader's own ticks, which were then many seconds. Gateways give up after 2 s. The bundles waited at all because long ticks set the floor to its least pace (LIM1).

**Fix.** Bundles age by the monotonic clock. A bundle is dated by the first tick after it came, or one that arrives just after a pause would be refused at once. The length of ticks no longer brakes ([one brake](../one-brake.md)).

**Tests.** `flow.TestASlowLeaderRefusesByTheClock` and `TestASlowLeaderAndASlowSeatCostNoRefusal`.
