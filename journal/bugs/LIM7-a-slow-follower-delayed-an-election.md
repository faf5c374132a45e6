# LIM7: a slow follower delayed an election, and won it

**Found by** independent testing of the limits on 1270936f.

**How it showed.** One follower ran for 5 ms in every 105, and the leader was paused. Nothing was answered for 2.2 to 2.5 s, and the slow monitor often led afterwards.

**Cause.** It counted the leader's silence in its own ticks, and withheld its vote meanwhile.

**Fix.** Once a peer has given up, the ticks that it missed count too. It pings by the clock, so its peers know that it is slow, and slow monitors stand last. A candidate's time begins again when it has won the pre-vote.

**Test.** `sim.TestASlowFollowerNeitherDelaysAnElectionNorWinsIt`.
