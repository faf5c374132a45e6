# OPS6a: a store that failed only at the write raised no alarm

## Who found it

Independent testing of 0.8.0. It was a known issue.

## How it showed

A bucket was full, but let an upload begin. Every save failed, and `status` said healthy. A quota or a failing disk would do the same to a folder.

## Cause

[The trial](OPS6-a-store-that-took-no-saves-raised-no-alarm.md) wrote no byte, so that no copying would see a file vanish and Object Lock would keep no object.

## Fix

Bytes can be written without either. A folder gets a block of random bytes in a file with no name (`O_TMPFILE`), which is synced. A bucket gets one byte as a part of an upload that is then given up.
A share that has no such files, or a server that takes no parts, gets a named probe, which is removed at once or else by a sweep.

A quota that binds only another user or other keys is not met. That is their limit, and not a store that takes no saves.

## Cost

One sync or one more request for each `status`, and for each minute of a console. On a share, a copying of the store may see a probe vanish.

## Test

`TestAFolderThatFailsOnlyAtTheWriteFailsItsTrial` and `TestAFullBucketThatLetsAnUploadBeginFailsItsTrial`.
`TestATrialOfAFolderWrites` shows that a folder's whole trial includes the write.
