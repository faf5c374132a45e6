# J37: an old `fsck` reports damage in a sound cell

**Found by** an independent reading of the manual, the journal and the code of 5b613b91.

**How it showed.** On real programs, the `fsck` of 0.4.0 called three sound records of a cell of rules 6 malformed. Its `collect` did no harm in that run, which had no contents.

**Cause.** That program never looks at a live cell's rules.

**Fix.** A request for a copy names the newest rules that its caller has, and a cell of later ones refuses it. One that names none counts as having rules 6.

**Cost.** One field. A program that calls `CopyRange` itself must set it once the cell follows later rules than 6.

**Test.** `gateway.TestAProgramThatLacksTheCellsRulesGetsNoCopy`.

**What remains.** While the cell follows rules 6, the `fsck` of 0.4.0 still errs. Its requests for a copy are those of 0.5.0, whose `export` must work until the switch.

## Attacked

The new `fsck` and `export` work on cells that were switched from both earlier releases. The refusal itself was only read.

## Ended in 0.7.0

By [dropping the old releases](../dropping-old-releases.md). No cell of rules 6 is served, and the `fsck` of 0.4.0 cannot connect. `TestACellOfRules5ComesForwardByWayOfTheLastRelease` runs it, and replaces the script.
