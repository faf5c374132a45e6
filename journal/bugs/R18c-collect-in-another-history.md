# R18c. `collect` removed the contents of writes that a rollback had undone, or that a clone had made

R18d and R18e have the same cause.

## How it showed

All of a cell's disks were rolled back. It drew the lost numbers again before anything looked, and `collect` removed a confirmed write's blob (R18c).
A forgotten save of an old file had no new number at all (R18d). A forgotten blob that was out of the store during `store set` escaped the note of it (R18e).

## Cause

`collect` took a blob for its cell's own unless it saw a reason for doubt, and [the reasons](R18b-a-refusal-that-was-forgotten.md) faded with time.

## Fix

It now needs evidence. Every fork begins with an election, so the monitors name each term's rounds after the time and hash of the first, which has the leader's random seed. That is a reign.
A blob's name has its reign, and a confirmed save leaves a trace of its reign and time. A dead blob goes only if its reign is in this cell's lineage, and began after every
parting of which the store has a sign, since the other history may point at anything older. A restored cluster leaves such a sign for its original.
The drawing of numbers, `Undrawn`, `SpareBelow` and their refusals are gone.

A writer that dies between its request and its trace has confirmed nothing to its user, and its blob is spared only if its name or another save shows the history.
A planted blob or trace can only make `collect` spare more.

No fix exists for a copy that has saved nothing since it was taken. The other history, with the store, is then bit for bit what it would be without the copy, so it must collect as usual.
The same goes for a clone of running memory, which needs no election.

## Cost

- A save asks its gateway twice for the reign (after 10 s it takes the last that it heard), and writes and syncs one more empty file. A collection lists the store twice, and a third time if it has anything to remove.
- Locators are longer, and **a mount of an older release cannot read what a newer one saved**. Older blobs are read as before.
- Blobs that name no reign, and all that is older than a fork, stay until `collect --accept-loss`.
- The monitors' state, view and history have a new field, and gateways a new call. Older peers ignore them. The log is unchanged.
- `Store.Confirm` takes the file's attributes, not its number.

## Test

`TestACellThatWasRolledBackCollectsNothingThatItForgot` and `TestAForgottenSaveOfAnOldFileIsNotCollected` on real processes, which were expected to fail until now.
`blob/lineage_test.go` has R18e, a clone, a save on its way at a snapshot, a restored cluster, and elections that must spare nothing.

## Attacked

A second reader had `collect` remove confirmed contents in two more ways, on a pretend cell. Both are fixed.

- A clone that had saved in one cell lost what it shared in the others, since each cell was judged alone. The latest parting now counts for all (`TestACloneThatShowsInOneCellIsSparedInAll`).
  So after one cell's recovery the others spare too, until their next election. The times compared are different cells', so an election within their clocks' difference of a fork can be misjudged.
- A cell that was rolled back during a collection was judged by the lineage from before. The survey is now repeated before anything is removed (`TestARollbackDuringACollectionCostsNoBlob`).

The reproductions of R18, M1 and M10 pass. By reading: the former release's `collect` passes over names with a reign, and this one spares those without. Monitors that are upgraded
at different rounds may name a reign differently, which only spares. A history in which only older mounts have saved leaves no sign, like one that has saved nothing, and so does a restored cluster after `store set --incomplete`.

A real cell of the former release was upgraded, rolled back and upgraded again, with saves and a collection at each step, and nothing was lost. **Open (R18f):** while it was rolled back, its mount
gave `EIO` for the newer file, against [the rule for upgrades](../../docs/developing/VERSIONS.md) (`TestTheLastReleaseCanReadWhatThisOneSaves`). To name no reign until the switch would keep all those blobs from being collected.

## A restored cluster that left no trace

`store set` succeeded without a trace in two cases, and the original then collected what the restored cluster pointed at. With `--incomplete` it skipped the walk that finds the originals (8 of 8 runs lost the blob).
After 10 s without a gateway it took the cell for one without reigns (3 of 3). Now it always walks, and fails if it cannot learn the reign. `blob/restored_test.go` has both.

The former test failed in 6 of 240 runs by its own fault. It assumed that two cells give their first file one number, but a session's first keepalive draws a number at a random time.
