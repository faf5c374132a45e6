# TF2: `verify` blamed files while a bucket served only names

## How it showed

It was found by independent testing of the archivist's commands on 1bceb6ac. With SeaweedFS's volume server killed and its S3 front up, 20 of 20 intact files were `unreadable`, and `status` raised the alarm.

## Cause

The witness of [W2](W2-an-outage-blamed-on-files.md) was a HEAD of the empty marker, which needs only the server's metadata.

## Fix

A timeout, a broken connection or a 5xx is blamed on a blob only if the bucket keeps sending a byte of some object during the second read. That is the one last read, or one of the first 32 listed. Writing a witness was rejected, since `verify` may have keys that only read.

## Cost

If the only blob of a bucket fails so, the run ends and calls nothing bad. A server that has lost only some of its disks still has their blobs called unreadable.

## Test

In `blob`, and failing without the fix: `TestNoBlobIsBlamedWhileABucketServesOnlyNames`.
