# DSK1: a store with a bad sector was never rebuilt

**Found by** independent testing of the disks on 1270936f.

**How it showed.** An executor ended at each pass of the audit, 15 times in 130 s, while `status` said healthy.

**Cause.** Failures were judged by how long the process had run. Five seconds cleared the count, and later an hour, while a pass takes a day at full size.

**Fix.** After any failure the warden [reads the folder itself](../damage-by-its-cause.md), and reports a bad sector. The leader then has even a current copy rebuilt once it can be spared, with an alarm until then. Late crashes with no bad sector count too, and time does not clear them. `SIGQUIT` has an exit status of its own, so that it does not.

**Cost.** A crash costs one reading of the store. A release that crashes late five times has its stores rebuilt. A leader of 0.7.0 ignores the report.

**Test.** `warden.TestOnePanicAfterADayHasABadSectorFound`, `TestOnlyFailuresThatKeepEndingInstancesWhichHadLastedAreDamage`, `osdisk.TestAScanFindsABadSectorBeyondAnyHole` and `control.TestACopyWithABadSectorIsRebuiltThoughItIsCurrent`.
