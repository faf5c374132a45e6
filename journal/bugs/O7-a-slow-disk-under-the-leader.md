# O7: a slow disk under the leader stopped lease time, checkpoints and judging

**How it showed.** The leader's syncs took 250 ms. The cell answered every request, and a lease of 1 s was still held after 30 s.

**Cause.** The leader counts as stalled while its oldest round in flight is 200 ms old. Rounds overlap, so on such a disk that is always so.
[The hand-over](P3-a-half-broken-leader.md) helps only if both followers are faster. With two or three slow disks, or one beside a monitor that is away, no lease expired in the simulator.

**Fix.** While some monitor reports a slow disk, lease time also runs for 200 ms after each commit, and as long again as that commit took, up to a second.

**Cost.** If a disk that was slow then hangs, the outage takes up to 1.2 s from each lease, where it took 0.2 s. No lease ends before its TTL, which the clock sees to. Syncs of over 1.2 s still stretch leases.

**Test.** `sim.TestLeasesExpireThoughNoFasterMonitorCanLead` fails without the fix. `sim.TestLeasesExpireBesideALeadersSlowDisk` is the first case.

**Still open.** The judge still stands still in those cases, so no checkpoint is made and, by reading, no late seat is replaced: `sim.TestCheckpointsAreMadeThoughEveryMonitorsDiskIsSlow` is expected to fail.
The same exception could let it run. We did not try that, since a seat that shares the slow disk might then be ejected, and that needs runs under load.

**Attacked.** A third reader read the later change. By reading, no lease ends before its TTL, since the tallies bound lease time whenever it runs.
