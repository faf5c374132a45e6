# P3, P4, P14, O6 and K3: a half-broken leader stayed, and `status` said healthy

**How it showed.** With the leader's disk hung, or its links to the gateways cut, nothing was answered for as long as the fault lasted. `status` showed three seats voting and no alarm.

**Cause.** Heartbeats need neither the disk nor a gateway, and a stalled leader's view did not age.

**Fix.** [Monitors compare their disks and links](../the-fittest-monitor-leads.md), and the leader hands over to a better one. A gateway says `NOT ANSWERING` by its own observation.

**Cost.** About 1,000 small messages a second in an idle cell, and up to 0.8 s for a `status` in an outage.

**Test.** `TestAHalfBrokenLeaderHandsOver`, `TestStatusIsNotHealthyWhileNothingIsAnswered` and `sim.TestAHalfBrokenLeaderCostsUnderASecond`.

**Attacked.** The first reproductions still strike: their logs show the alarm, and gaps of 0.3 to 0.5 s. We then tried faults that leave no better monitor to hand over to.
Those showed that the causes of [P15](P15-lease-time-in-an-outage.md) and [O7](O7-a-slow-disk-under-the-leader.md) had only been hidden.
