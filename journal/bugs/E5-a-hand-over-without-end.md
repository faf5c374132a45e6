# E5: a hand-over that could not end stopped all writes

**Found by** independent testing of the core on 5b613b91.

**How it showed.** Every write got `OVERLOADED`, while reads went on and `status` said that the cell answered.

**Cause.** A monitor that was not admitted reported a quick disk, and the slow leader offered it the lead without a break. No round is proposed during an offer. The limit on reads needed a round in flight.

**Fix.** A monitor says whether it has a vote, and [a failed offer is remembered](../followers-leave.md). After 0.7 s without a commit, for any reason, an alarm says that no write can pass,
and those that have waited too long get `NO_MAJORITY`, which clients retry. Reads end 2 s after the last commit.

**Cost.** A cell whose commits are over 0.7 s apart shows that alarm between them.

**Test.** `sim.TestASlowLeaderServesBesideAFasterMonitorThatCannotLead` and `sim.TestAnAlarmSaysThatNoWriteCanPass`.

**Attacked.** See [the design](../followers-leave.md#attacked).
