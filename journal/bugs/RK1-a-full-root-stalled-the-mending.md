# RK1: a full root stalled the mending with a false alarm

**Found by** independent testing of the fixes to recovery, import and wardens.

**How it showed.** The first cell was at its `quota set /` when it was recovered, and needed a forward. It refused every top-level name that it lacked, without end, and its alarm blamed the gateways of a cell that was up.

**Cause.** Limits bind the gateway's own writes too, and every failure had the same alarm.

**Fix.** The alarm names the quota, and the mending goes on once that is raised. A user could also stall it for good, with a forged forward that she had retained. Such a way is now passed over. That case was shown only in a Go test.

**Cost.** None.

**Test.** `gateway.TestARootWithNoRoomForALostForwardSaysSo`, `gateway.TestALockedForgeryHoldsUpNoLostForward`.

**What remains.** The cell still refuses those names until the quota has room, since it has no right answer for the one whose forward is missing.
