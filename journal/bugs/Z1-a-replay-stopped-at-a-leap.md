# Z1: a replay stopped at a leap

**Found by** independent testing of the core on 5b613b91.

**How it showed.** After `recover` or `admit`, replaying standbys stood still for 30 s, and a lone liar needed an operator.

**Cause.** A machine executes nothing after a leap. A seat starts another from the leap's checkpoint, but a replayer was held before that.

**Fix.** The replayer says that it is at a leap. If its vote there is the certified one, the leader commits that it has reached that checkpoint, and it goes on from there. If not, it has contradicted the seats. This serves every kind of dissent, and any number of leaps.

**Cost.** Two new fields. A leader or executor of 0.5.0 stalls as before. Splitting the dissent instead would have needed the state to list its leaps.

**Test.** `sim.TestAReplayPassesTheLeapOfAnAdmission` and `control.TestAReplayerTakesALeapsCheckpointOnlyIfItHasAgreedSoFar`.

## Attacked

In 55 recoveries under load, with 0, 3 and 6 standbys and no liar, every store was current again within 5 s, with no alarm.
