# TC2: an old import skipped the migration

**Found by** independent testing of the operator's tools on 5b613b91.

**How it showed.** A cluster that 0.4.0 had imported began on rules 6 with no alarm, and a held path could be made to name another file.

**Cause.** A cell with no round began on the newest rules, whatever its seeds were.

**Fix.** An import now says in the layout that its seeds are migrated. An imported cell whose layout does not say so begins on rules 6 with the alarm of a migration, as after a switch. It cannot begin on rules 5, since the seeds of 0.5.0 are of rules 6.
Earlier releases refuse the new field, so none can seed one machine differently from the rest.

**Cost.** A field in the layout, and one in the first round. A cluster that 0.5.0 imported and never started needs `switch-rules 6` too. One that this release imports cannot be run by 0.5.0.

**Test.** `monitor.TestACellThatAnOlderReleaseImportedAsksForItsMigrationAndExecutorsHearOfTheEnd`.

## Attacked

By reading, and by its first case again, with and without the trigger. Nothing was found.
