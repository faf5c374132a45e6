# RT1 and TG5: four monitors with one away and a cut link

**Found by** independent testing of the core on a8b21141 (TG5), and of [the new leadership](../followers-leave.md) (RT1).

**How it showed.** The link between the leader and one follower was cut. At first, 3 cuts of 18 left the cell with no leader. With the new leadership none did, but each cost 1.3 to 2.3 s.

**Cause.** The other follower reaches a majority only with the leader's vote. The old rule ordered it to stand while the leader went on proposing, so its log could be too short.
The new rule waits for a majority to be unserved, which needs the leader's own word here. So all waited for Raft's check of the quorum.

**Fix.** A leader that has heard no majority for 0.4 s and a round trip offers the lead to a follower that still answers. An offer stops its proposals, and waits until the follower has the whole log.

**Cost.** A needless term if that follower reaches no majority either. Three monitors are not affected.

A leader that loses both links and gets one back is [RT2](RT2-the-only-electable-monitor-lagged.md).

**Test.** `sim.TestALeaderThatLosesItsMajorityHandsOverWithinASecond`.
