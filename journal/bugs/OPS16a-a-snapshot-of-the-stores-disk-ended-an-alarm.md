# OPS16a: a snapshot of the store's disk ended an alarm

## Who found it

Independent testing of 0.8.0. It was a known issue.

## How it showed

One machine had a snapshot of the store's whole disk at the store's path. Its `verify` ended the alarm for a file that was still damaged in the true store.

## Cause

A copy was told by [its marker's inode](OPS16-a-copy-at-the-stores-path-ended-an-alarm.md), which a snapshot keeps and a bucket lacks.

## Fix

Each finding leaves a new empty object in the store, a witness, and the assignment names it. A store that lacks it is a copy. The last two are kept.

That had been turned down for OPS16, since `rsync` carries the witness and not the rot. But the two tests complement each other: a copy by files has another inode, and a copy by blocks that has the witness has the damage too.

What remains: a snapshot that is read before any damage has been found in the store, a store that takes no writes when it is found, and a bucket's copy that goes on being replicated.
A witness at every run would narrow the first. But the first run on a writable snapshot would then make the true store the copy, which now takes a finding there.

## Cost

One object and one write of the root for each batch of findings, and one more look at the store for each opening by an administrator afterwards. A store that is rolled back needs `store set` before `verify` counts there. Release 0.7.0 ignores the field and the object.

## Test

`TestASnapshotAtTheStoresPathEndsNoAlarmUntilItIsSet` and `TestABucketThatLacksTheLatestWitnessIsACopy`.
What remains is still open as OPS16a, and `TestASnapshotMakesNoUnreadStoreClean` is expected to fail.
