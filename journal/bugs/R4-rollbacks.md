# R4. Going back to the last release wiped seven of nine stores

## How it showed

A cell of 1d15d76 was upgraded to 01824be, a monitor was demoted, and the old programs were put back. They took the demotion for a round.

## Cause

The newer release wrote what the older could not follow, and nothing made the older refuse the folder.

## Fix

This release upgrades no older cell in place, so there is no rollback to allow. What is left is to refuse every mixture before a file is touched.
That was tried with the real programs of 1d15d76 and 01824be, in both directions: `up`, `deploy`, `warden` and `recover` on the other's folders, and a warden with its own
machine's folder on the other's data. Each refused, and changed no file.

One mixture was not refused. A warden starts its nodes before it knows the cell's rules, so with the other release's executors installed it started them,
and they opened the journals and the checkpoints for writing before they gave up. The version of a node's configuration is now 2. Wardens compare that before
they start a program, and a program before it opens anything, which covers 1d15d76 too. The warden itself, which is of the folder's own release, still runs.

The hunt's script first upgrades a cell of 1d15d76 in place, so it now stops at that refusal.

The programs of 01824be and 1d15d76 still have the bug between themselves.

## Cost

None beyond the break in upgrades that rules 4 made already.

## Test

`TestTheProgramsOfTheFirstSpecificationAndOfThisOneNeverStartEachOther` fails without the fix. `TestARealOldClusterIsRefusedUntouchedAndComesOverWhole` has a folder that 01824be made.

## Attacked

Its test fails with the version put back. The mixtures of real programs were not tried again.
