# SG3: a few stack dumps cost a sound store

**Found by** independent testing of the disks on a0eee715.

**How it showed.** A standby was sent `SIGQUIT` several times, each soon after its start. It was rebuilt, since "it cannot start on its data".

**Cause.** The exit status of a dump was excused only in the count of late crashes, and not in that of crashes at the start.

**Fix.** It is no crash in either, and the warden does not read the store for it.

**Cost.** None. Repeated dumps still slow the restarts.

**Test.** `warden.TestOnlyFailuresThatKeepEndingInstancesWhichHadLastedAreDamage`.
