# J13. A copy took the original's store, and collected its held file

Found by an independent reading of the manual and the journal of 5b613b91, and shown on its programs.

## How it showed

After `store set` in a copy of the cluster's folder, the original could read nothing, and the copy's plain `collect` removed its blobs.

## Cause

`store set` removed the former marker, which was the original's too. The copy saw no other history, since the original had saved nothing since.

## Fix

`store set` removes no marker. Each save and each failed check asks its cell whether this is still the store, so the removal guarded nothing. That also mends a deployment's clone which, given its own copy as the manual advises, took the marker from the original's store.

A cluster that has moved, and whose store cannot be shown to be its own, leaves a trace for itself and one for the original. Each then spares what is older than the copy. A folder that was only renamed needs neither.

A refusal with a flag to overrule it was the other option. It would have stopped a true move, and the flag would have brought the loss back.

## Cost

After a move to another file system with the store outside, older blobs go only with `collect --accept-loss`. One empty marker stays for each `store set`.

## Test

In `blob`: `TestACopyThatIsGivenTheOriginalsStoreTakesNothingFromIt` and `TestACloneThatIsGivenItsOwnStoreLeavesTheOriginalsOpen`. `TestAFolderThatWasOnlyRenamedCollectsAsBefore` bounds the cost.

## Attacked

Independent testing reran its script, with and without the trigger. It found [RC3](RC3-a-store-that-was-only-set.md), and that `verify` went on in a former store ([RC1](RC1-verify-in-a-former-store.md)).
