# SC2: a lock that the cell had lost had two holders

**Found by** independent testing of admissions.

**How it showed.** `admit --accept-loss` lost the round in which a mount had taken a lock. Another mount took it, and the first went on saving.

**Cause.** A mount relied on a lock's ending only with its session. The session was older than the lost rounds, and lived on.

**Fix.** Lost rounds are the last ones, so a cell that has a mount's newest lock has all of them. Each change now names the newest as its fence. A change in another cell renews it, where it sent a keepalive.
A new lock counts only once the one before is confirmed, and the mount asks for the newest every 5 s. If that is gone it ends its session, and the rest is as for any lost lock.

To end every session at a leap would be simpler, but a plain `admit` leaps too, and would then end leases early.

**Cost.** A mount that holds locks makes one read in 5 s for each cell, and up to four a second while it takes further ones. A holder's new file costs three writes and not two, since a `Close` cannot name a fence without releasing it.

**What remains.** A holder can read for up to 5 s, and pages that Linux has cached for longer, as after any loss of a session. A lock whose release was lost stays until its session ends, or for an hour.

**Test.** `mount.TestALockThatTheCellHasLostGuardsNothing`.
