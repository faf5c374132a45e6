# R3. A volume that was renamed during an export could not be reached after the import

This is also the second half of K39: a volume that was made during an export.

## How it showed

`mv /incoming /deeds` ran between the copies of two cells. Export, import and both kinds of `fsck` succeeded, and no path led to the volume.

## Cause

A top-level name is found by following forwards from the first cell. The cells are copied at different moments, and nothing compared their roots.
The same cause can leave one name in two cells, or forwards that run in a circle or to a cell that the backup lacks.

## Fix

The check sorts the entries of all roots by name, and follows each name as a client does (`backup/roots.go`).

- An import gives the first cell a forward straight to each entry that was not reached (`backup/mend.go`). The new forwards are numbered after the leap.
- Of several entries with one name, a vault keeps it, or else the one that was reached. The others get names that depend on the backup's digest, so nobody can have taken them.
- `fsck FILE` and `import` name these entries. `fsck` of a running cluster asks again about each suspect, since its copies are of different moments too, and then counts it as a problem.

Mending at the import, and not at the export, also saves the backups that exist.

## Cost

A backup of several cells is read once more, on each machine that is seeded. No format changes.

## Test

`TestEveryVolumeIsReachedWhateverHappensDuringAnExport` and `TestFsckFindsAVolumeThatNoClientCanReach` fail without the fix.
`TestAnImportLeadsToEveryTopLevelEntry` imports 120 combinations of what three cells hold under one name.

## Attacked

`TestAnImportLeadsToEveryTopLevelEntry` fails when the mending is taken out, and the hunt's script holds.
A vault that was made while the export ran was restored without its reserved forwards: that is [R3a](R3a-a-vault-without-its-name.md).
