# RC2. `store set` accepted a copy without a backup's piece hashes

Found by independent testing of the fixes to the content store.

## How it showed

A large blob that only a marked backup named was in the copy, and its piece hashes were not. The copy was accepted. Without them, a restored file can be read only whole.

## Cause

The comparison with the former store passes over the hashes of every verified blob, and the check of a mark's sums had not looked at them.

## Fix

That check compares them with those of the former store.

## Cost

They are read in both stores.

## Test

`blob.TestANewStoreMustHaveThePieceHashesOfWhatABackupNames`.
