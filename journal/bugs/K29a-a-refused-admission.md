# K29a: an `admit` that every monitor refused ended the next leader's wait

**How it showed.** While elections failed, every monitor refused an `admit`, since none waited for another. The next leader nevertheless went on without its silent witnesses.

**Cause.** The monitor that needs the word may not be the one that leads, so each kept it before it knew whether anybody would accept it.

**Fix.** Only a monitor that accepts the word keeps it, and the leader learns of it with that monitor's clock readings. A leader whose log has once been refuted heeds no such word again.

**Cost.** One field in a reading. A leader of the last release ignores it, and then waits for a second `admit`.

**Test.** `monitor.TestAnAdmissionThatEveryMonitorRefusedEndsNoWait`. `monitor.TestAnAdmissionAlsoCountsForAMonitorThatDidNotNeedIt` shows that an accepted word still reaches the leader.
