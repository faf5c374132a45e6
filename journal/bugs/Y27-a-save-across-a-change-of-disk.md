# Y27. A confirmed save had a short blob, after a copy took the store's address

Found by independent testing of the trash and the store on 5b613b91.

## How it showed

The store was copied and its symlink turned while `dd` wrote 80 MiB. `fsync` succeeded, and the blob had 40 MiB.

## Cause

The stream wrote through its descriptor to the old disk, and then linked by path the copy's stale file. Nothing told any save that the disk had changed, since the store kept its ID.

## Fix

A stream checks that the link leads to the file that it wrote, and otherwise copies from its descriptor.

`store set` at the same address begins an edition. A save that spans one reads its blob back, and stores it again or fails. That covers plain puts, buckets, a blob that was stored and not yet pointed at, and a machine that still has the old disk. [The design](../checking-a-copy-of-the-store.md) has the options.

## Cost

The assignment has a new field, which older mounts ignore. An export that spans such a `store set` fails.

## Test

`blob.TestAStreamIsSavedWholeAfterACopyTookTheAddress` and `blob.TestNoSaveIsConfirmedOnADiskThatACopyHasReplaced`.

## Attacked

Independent testing reran its script, with and without the trigger. Two cells with a held root took saves for a minute, beside `store set` at the same address, `collect`, `export`, `store release` and `verify`: on a folder while leaders and gateways were killed and paused, and on a SeaweedFS bucket with versions. No save failed or was lost, and no `store set` was refused.
