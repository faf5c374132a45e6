# Y11. `store set` demanded a backup's mark, but not its blobs

Found by independent testing of the trash and the store on 5b613b91.

## How it showed

A blob that only a marked backup named was cut short in the copy. The copy was accepted, and the restored file could not be read.

## Cause

`store set` had its own idea of what is garbage, which knew neither marks nor other histories.

## Fix

It runs the collector's own judgement on the former store, and demands all that this keeps. It carries over the traces of other histories.

A mark now has a sum of each blob's size and digest, so its blobs are checked with no former store too. For an encrypted blob the sum has only the size, since the key must stay out of the store.

## Cost

A mark takes 24 bytes for each blob, not 8. A copy must also have all blobs from before an import, which `collect` never removes.

## Test

`blob.TestANewStoreMustHaveWhatABackupNames` and `blob.TestANewStoreMustHaveWhatAnotherHistoryNeeds`.

## Attacked

Independent testing reran its script, with and without the trigger. Marks of 0.5.0, upgraded cells and imported ones caused no false refusal. It found [RC2](RC2-the-piece-hashes-of-a-backup.md).
