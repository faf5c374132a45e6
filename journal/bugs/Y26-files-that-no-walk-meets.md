# Y26. `store set` missed files that are too deep, have no name or are being moved

Found by independent testing of the trash and the store on 5b613b91. J4 is the same bug.

## How it showed

A copy that lacked a deep file's blob was accepted at the store's own address.

## Cause

Without a former store to list, the only list of files was a walk of the tree.

## Fix

The last check reads a copy of each cell's records, as of one checkpoint, in place of a second walk. `blob.Assign`, which is given no such census, refuses if it has passed over a directory and has no former store. The store is now synced at the same address too. [The design](../checking-a-copy-of-the-store.md) has the options.

## Cost

`store set` copies each cell as `fsck` does, at 16 MiB/s, and needs room for that in `$TMPDIR`. In a move, saves fail for that time. A whole run took 1.8 s in a cell with two files.

## Test

`TestSettingAStoreChecksTheFilesThatNoWalkMeets`.

## Attacked

Independent testing reran its script, with and without the trigger. The census worked on two cells under load, on cells of 0.4.0 and 0.5.0, and with a paused executor.
