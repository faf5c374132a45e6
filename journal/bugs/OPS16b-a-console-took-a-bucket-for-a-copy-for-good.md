# OPS16b: a console took a bucket for a copy for good

## Who found it

Independent testing of [the fix of OPS16a](OPS16a-a-snapshot-of-the-stores-disk-ended-an-alarm.md).

## How it showed

`verify` found damage in a bucket, which was then restored from an older backup. A console started, and an administrator ran `store set`.
The console went on taking the bucket for a copy, and so tried it no more. When the bucket was full, it raised no alarm.

## Cause

A trial keeps its bucket open, and judged whether that is a copy only at the opening. Before the witnesses, no bucket could be one.

## Fix

Each trial judges it again.

## Cost

One more request of the bucket for each trial, while the assignment names a witness.

## Test

`TestTrialsOfABucketFollowWhetherItIsACopy`.
