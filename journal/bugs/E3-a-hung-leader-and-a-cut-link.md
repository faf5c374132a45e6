# E3: a leader whose disk hung never left, if its link to one follower was cut

**Found by** independent testing of the core on 5b613b91.

**How it showed.** No write was confirmed for as long as the disk hung, though both followers were sound and reached each other.

**Cause.** Only the leader judged itself, and it needed both followers' word for that. The follower that heard it refused the other's pre-votes.

**Fix.** [Followers leave a leader that commits nothing](../followers-leave.md).

**Cost.** About 10 bytes on each probe of the clocks.

**Test.** `sim.TestFollowersLeaveALeaderThatCommitsNothing`.

**Attacked.** See [the design](../followers-leave.md#attacked).
