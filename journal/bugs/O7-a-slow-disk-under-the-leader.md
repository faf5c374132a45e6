# O7: a slow disk under the leader stopped lease time, checkpoints and judging

**How it showed.** The leader's syncs took 250 ms. The cell answered every request, and a lease of 1 s was still held after 30 s.

**Cause.** The leader counts as stalled while its oldest round in flight is 200 ms old. Rounds overlap, so on such a disk that is always so.
[The hand-over](P3-a-half-broken-leader.md) helps only if both followers are faster. With two or three slow disks, or one beside a monitor that is away, no lease expired in the simulator.

**Fix.** While some monitor reports a slow disk, lease time also runs for 200 ms after each commit, and as long again as that commit took, up to a second.

**Cost.** If a disk that was slow then hangs, the outage takes up to 1.2 s from each lease, where it took 0.2 s. No lease ends before its TTL, which the clock sees to. Syncs of over 1.2 s still stretch leases.

**Test.** `sim.TestLeasesExpireThoughNoFasterMonitorCanLead` fails without the fix. `sim.TestLeasesExpireBesideALeadersSlowDisk` is the first case.

**The judge.** It stood still in those cases too, so no checkpoint was made and no late seat was replaced. It now runs whenever lease time does, which `sim.TestCheckpointsAreMadeThoughEveryMonitorsDiskIsSlow` demands.
If a slow disk then hangs, up to a second more of that counts against a seat that shares it. That was tried in the simulator, and not under load on real processes.

**Attacked.** A third reader read the later change. By reading, no lease ends before its TTL, since the tallies bound lease time whenever it runs.
