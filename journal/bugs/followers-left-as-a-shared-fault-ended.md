# Followers left their leader as a fault of every disk ended

**Found by** a developer, when a change of the logs' format moved the simulator's seeds.

**How it showed.** Every monitor's syncs took 300 ms for five seconds. Just after that the lead moved, in 3 of 100 seeds of `sim.TestAFaultThatIsNotTheLeadersDoesNotMoveTheLead`.

**Cause.** A follower allows its leader what its own last write took. One fast write took that allowance away, while the leader was still in a slow write that syncs twice.

**Fix.** It goes by its slowest write since the leader last made headway (`monitor/progress.go`). No run of 240 then failed.

**What is left.** A leader whose last write was slow can still hand over by itself at such a moment, as in 1 of 480 short spells. That took 11 ms.

**Test.** `monitor.TestAFollowersPatienceOutlastsItsOwnSlowWriteUntilTheLeaderAdvances`.
