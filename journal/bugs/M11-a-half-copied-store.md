# M11. `store set` accepted a store that lacked confirmed contents

## How it showed

It accepted a copy whose blobs were all empty. And a save whose request was held up passed both of its checks, was confirmed afterwards, and could be read nowhere.

## Cause

It only looked whether names existed, for the files that a walk found. A mount looked at the marker only before it pointed the file at the blob.

## Fix

`store set` compares each blob with its digest. It then closes the assignment in every cell, walks again, and demands every blob of the former store that is not dead. It syncs the
new store before it names it, and reopens the former on failure. `Put` looks at the assignment after it has stored a blob, so any blob that a file may yet point at is in that listing.
If the command cannot reach the former store, a second look after the request keeps such a save from being confirmed.

## Cost

Two more voted reads for each save. `store set` reads the whole new store, and so does the first `up` of a restored cluster before it is ready. Saves give `EIO` during the second pass.

If the former store is out of reach, files that are too deep, nameless or moving are not checked, and a save that was not confirmed may leave its file unreadable until its blob is copied.

## Test

In `blob`: `TestAHalfCopiedStoreIsRefused`, `TestAStoreIsNotReplacedWithoutABlobThatIsOnItsWay`, `TestNoSaveIsConfirmedIntoAStoreThatWasReplacedFromAfar` and
`TestAnAssignThatWasKilledIsFinishedOrUndoneByTheNext`. In `mount`: `TestNoSaveIsConfirmedIntoAStoreThatWasReplacedMeanwhile`.

## Attacked

A second reader found [M11a](M11a-a-half-copy-at-the-same-address.md), which is fixed. The tests fail without the comparison of digests, and without the look at the former store. The reproduction passes.
