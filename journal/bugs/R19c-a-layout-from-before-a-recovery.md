# R19c: a warden brought back a layout from before a recovery

**Found by** reading the design of committed layouts for faults.

**How it showed.** Only in a test of the rule. A recovery from a stale folder goes back to an earlier layout, and a warden that had missed it offered the later one.

**Cause.** Serials were compared across logs. A monitor cannot tell when a layout was signed.

**Fix.** A warden can: it notes the recovery of the log that its layout is from, and its folder has the last recovery that `deploy` knew of. It offers a recovered log nothing older than that log, takes that log's layout whatever its serial, and ignores a monitor with the old log. `deploy` ignores such a warden's layout too.
On real processes that was not enough. The absent machine started its monitor before its warden heard of the recovery, and that later generation superseded the recovered one. So the nodes of a recovered cell link to no generation that their warden does not know of. The warden's first report of its processes had the same effect, so it tells of moved nodes only once the monitor has answered. `--apply` gives a new generation to an executor that had been removed, and that the stale folder lists again.

**Cost.** One small file in the warden's folder, and one field in its answer. A warden of 0.5.0 still offers its layout, which the leader now takes only if the cell would survive it. A machine of a recovered cell that was away while all other monitors moved needs its new folder.

**Test.** `test.TestAMachineThatMissedARecoveryFromAStaleFolderTakesItsLayout` and `layout.TestAWardenThatMissedARecoveryBringsNoLayoutBack`. They replace a test of the monitor, whose log was not a recovered one, and whose later layout did not descend from the earlier.

**Attacked.** A cell that 0.5.0 had recovered moved its nodes between the first restarts of an upgrade. A recovered cell also went through the storm of [J62](J62-a-reboot-during-a-move.md). No true node stayed shut out.
