# A seat owed an audit that it could no longer give

**Found by** testing of deployments, which saw it five times after `recover`, once on 0.5.0.

**How it showed.** A cell with no standbys stayed degraded after a warden's restart: "e3 owes an audit digest, and no standby does better". No recovery is needed. On three machines under load, the fourth restart of a follower's warden showed it.

**Cause.** A new warden has seen no exit, so its executor keeps the seat, and counts as keeping up for half a second after its last vote. An audit that was cut in that time was charged to the new process.
But a process does not audit the checkpoints that were certified before its store was open. The debt stood until 256 later audits had pushed it out, or the leader changed.

**Fix.** An audit is charged to the process that last voted in the seat.

**Cost.** None. A liar gains nothing: only its warden numbers its processes, and it is behind until the new one votes.

**Test.** `control.TestAHolderOwesNoAuditFromBeforeItsProcessFirstVoted`. On the programs, the cell was whole again after each of 30 such restarts.
