# J3. `collect` destroyed the contents of a clone that had saved nothing

Found by an independent reading of the manual and the journal of 5b613b91, and shown on its programs.

## How it showed

A clone verified a file and put a hold on it. The original removed the file, and collected its blob.

## Cause

Only a save left a trace.

## Fix

Opening the store leaves one for each cell, and so does `up`. It has the cell's present time, so that a clone of running disks also notices its original, whose era it shares up to the snapshot.
These traces have a name of their own, or `up` would warn of lost contents after a rollback that lost none.

No fix exists for a history that has not opened the store since the split, or could not write to it: the store is then exactly what it would be without that history. The same holds for copies of running memory.
To refuse reading from a store that takes no trace was rejected, since a full store could then be neither read nor collected.

## Cost

Each command that opens the store makes one call and one empty object for each cell, which `collect` removes. It waits a second for a cell that is down. `LineageReply` has a new field. The `collect` of 0.5.0 passes over these traces.

## Test

`blob.TestACloneThatHasOnlyOpenedTheStoreIsNoticed` and `TestOpeningTheStoreShowsHowFarTheEraHasCome`.

## Attacked

Independent testing reran its script, with and without the trigger. It found [RC3](RC3-a-store-that-was-only-set.md).
