# J78: after monitors' machines restart, two silent seats cost 10 s

Narrowed. **Found by** a reading of the journal. Independent testing of the core on 5b613b91 saw such a wait with four monitors, one of them away and one rebooted.

**Cause.** A leader waits for the executors to confirm its log, unless most monitors are proven to have forgotten nothing. Two of four are not most.

**Fix.** Proven monitors that voted for the leader also spare the wait, if every majority has one of them. Each committed round is then in the log of such a voter, and so in the leader's.
It would not do to count any two of four: the other two, both rolled back, could elect a third that lags.

**Cost.** None.

**What is left.** When most monitors have rebooted, only the executors can show a stale log, and a silent one may be a witness that is still starting.
A shorter wait would trade those 10 s for [stale answers](K29-silent-witnesses.md) after two rollbacks, so it stays.

**Test.** `sim.TestFourMonitorsServeSoonAfterARebootBesideTwoLostSeats`. What is left is `sim.TestAllMonitorsRebootBesideADeadSeatAndASilentLiar`, with the tag `known`.

**Attacked.** The argument was read again, and holds while the membership stays the same. Two rollbacks among four monitors were not tried on the programs.
