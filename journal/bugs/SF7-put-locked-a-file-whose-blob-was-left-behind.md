# SF7: `put` locked a file whose blob was on the old disk

**Found by** independent testing of the store, after a reading of the same mistake in the S3 front end.

**How it showed.** A copy took the store's address while a deposit's writes were delayed. `put` failed, but the vault locked a file that could not be read, and a second `put` gave `RETAINED`.

**Cause.** For a free name, the save and the rename [leave together](../put-says-whole.md). So the file is named and whole before its blob is confirmed, and stayed so when that failed.

**Fix.** `put` and `undelete` then remove the name, as they do if the outcome of those two writes is unknown. The file is still open, so no vault has locked it.
To confirm before the rename was the other option. A hold between the two would then freeze the file under its partial name.

What remains: a run that is also killed or cut off at that very moment leaves the file. `verify --repair-from` mends it from the old disk.

**Cost.** None for a deposit that succeeds. After an unknown outcome the next run copies the file again.

**Test.** `TestAFileWhoseBlobIsNotConfirmedKeepsNoNameInAVault`.
