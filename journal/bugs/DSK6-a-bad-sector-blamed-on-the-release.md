# DSK6: a bad sector was blamed on the release

**Found by** independent testing of the disks on 1270936f.

**How it showed.** After the same release was installed again, a standby that met a bad sector was never rebuilt, and `status` asked for another release.

**Cause.** Every crash of a program that had not yet run for 5 s was excused, even one that named the disk. The record of the last good program was never synced.

**Fix.** A failure of the disk is never excused, [a bad sector is found whatever the program](DSK1-a-bad-sector-met-late.md), and the record is synced.

**Cost.** Four syncs after each start of an executor.

**Test.** `warden.TestAFailingDiskIsNotBlamedOnANewProgram`.
