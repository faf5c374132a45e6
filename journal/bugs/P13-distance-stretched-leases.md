# P13, O9 and K4: distance stretched leases, and let one clock stop them

**How it showed.** With 100 ms between monitors a lease lasted 6 to 7 times its TTL. With one monitor 15 ms further away, one stopped clock stopped lease time.

**Cause.** One probe was open at a time, added 20 ms at most, and closed at its second answer.

**Fix.** [Probes overlap](../stamps-ahead-of-proof.md), every answer counts, and the stamp runs a round trip ahead of the proven time.

**Cost.** A round carries how much of its stamp is unproven. A vault's file could settle up to half a second early ([N6](N6-a-stall-settled-files-early.md)).

**Test.** `TestALeaseKeepsItsLengthWithMonitorsFarApart`, `sim.TestLeasesEndOnTimeWithMonitorsFarApart` and `clock.TestDistanceStretchesALeaseByLittleMoreThanARoundTrip`.

**Attacked.** The first reproduction measured a stretch of 1.08. In the simulator, with two seeds, leases ended up to 0.65 s late at round trips of 300 ms. At 600 ms one ended 3.4 s late, and the other run saw none expire:
the stamp leads by 500 ms at most, so the cure ends near that distance. Slow disks stretched leases too ([O7](O7-a-slow-disk-under-the-leader.md)).
