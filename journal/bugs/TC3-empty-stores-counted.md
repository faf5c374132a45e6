# TC3: `recover` took empty stores for whole ones

**Found by** independent testing of the operator's tools on 5b613b91.

**How it showed.** After one start on empty folders, the report advised giving up the only true stores, and never named `--restore`.

**Cause.** The store that an executor makes at its first start is whole, at the first checkpoint.

**Fix.** Once any folder shows a checkpoint, a store without a certificate counts for nothing. A whole store that is ahead of the new log is named as one to restore.

**Cost.** A store that has applied no checkpoint at all no longer counts as a second variant's.

**Test.** `recovery.TestAnEmptyStoreIsNoStoreToGoOnFrom`.

## Attacked

Its script was run again, and the change was read. Nothing was found.
