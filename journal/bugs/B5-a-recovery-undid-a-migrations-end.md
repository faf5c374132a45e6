# B5: a recovery undid the end of a migration

**Found by** independent testing of backups, recovery and upgrades on 5b613b91.

**How it showed.** A recovered cell had the alarm of a migration that had ended.

**Cause.** Executors were sent a new copy of the monitors' state only for a control entry.

**Fix.** They are also sent one when the rules, the migration or the number of cells has changed.

**Cost.** None to speak of.

**Test.** `monitor.TestACellThatAnOlderReleaseImportedAsksForItsMigrationAndExecutorsHearOfTheEnd`.

## Attacked

Cells of both earlier releases were switched to rules 7, killed at once and recovered. They kept those rules, and had no alarm.
