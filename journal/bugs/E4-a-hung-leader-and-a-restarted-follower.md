# E4: a leader whose disk hung offered the lead to a restarted follower for ever

**Found by** independent testing of the core on 5b613b91.

**How it showed.** The leader began 39 hand-overs in 30 s, and nothing was confirmed.

**Cause.** The follower ignored the leader until that had answered its inquiry, and the answer waited for the disk. The leader always chose the same successor.

**Fix.** [Followers leave a leader that commits nothing](../followers-leave.md). The lead is offered only to a follower that answers, and a failed offer is remembered. An upgrade hands over in the same way.

**Cost.** A follower that has failed again and again waits up to a minute for the next offer.

**Test.** `sim.TestFollowersLeaveALeaderThatCommitsNothing`, and `monitor.TestALeaderOffersTheLeadLessAndLessToAMonitorThatNeverTakesIt`.

**Attacked.** See [the design](../followers-leave.md#attacked).
