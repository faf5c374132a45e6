# OPS6: a store that took no saves raised no alarm

## Who found it

Independent testing of the operator's tools on 1270936f.

## How it showed

The store's disk was read-only or unmounted. Every `put` failed, and `status` said healthy.

## Cause

The judgement knew only what the cell records: that the store is closed or moved.

## Fix

`status` and the console try the store from their machine. That is an alarm, a metric and an alert. A machine with no way to the store gives a notice, so that an operator's laptop degrades no cell.

The trial writes nothing. A file would be seen to vanish by whatever copies the folder, and Object Lock would keep an object. So it misses a quota, a disk that fails only at the write, and a full bucket that still lets an upload begin.
Having each failed save tell the cell was the other option. Only uid 0 could, and an idle archive would show nothing.

## Cost

A few system calls for each `status`, and about six requests of a bucket, which the console makes once a minute.

## Test

`TestAStoreWhoseDiskIsAwayRaisesAnAlarm`, `TestABucketThatRefusesWritesOrIsDownFailsItsTrial` and `TestAFolderThatIsReadOnlyOrFullFailsItsTrial`.
