# LIM1, LIM3, FUL3: a slow leader kept the lead

**Found by** independent testing of the limits on 1270936f, and in a run of one full cell.

**How it showed.** The leader ran for 5 ms in every 55. Beside one slow seat the cell answered 0 to 39% of a load within its rating. Beside a paused seat, about 1,000 writes ended as unknown.

**Cause.** Slowness was no defect of a leader, and its followers lengthened their timeout to suit it. The gate and the judge counted in its stretched ticks.

**Fix.** [It gives way](../a-slow-leader-gives-way.md) to a faster monitor.

**Tests.** `sim.TestASlowLeaderGivesWayOnceAndFailsNoRequest`, `TestASlowLeaderPassesOverASlowFollower`, `TestSlownessThatAllMonitorsShareMovesNoLead`,
`TestTheLeadSettlesIfEveryMonitorIsSlowOnlyWhileItLeads` and `TestFollowersLeaveALeaderWhoseLinkIsBackedUp`.
