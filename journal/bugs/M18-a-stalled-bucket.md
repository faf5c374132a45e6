# M18: one stalled answer from S3 hung a file

## How it showed

The bucket sent half an answer and kept the connection open. The read hung beyond `SIGKILL`, and so did every later `open` of that file.

## Cause

Nothing bounded the progress of a body, and the mount holds the file's lock while it fetches or stores.

## Fix

A connection to a bucket fails once it has carried nothing either way for 30 s. The call then gives `EIO`, and the next one starts afresh.

## Cost

A server that is silent for more than 30 s now fails a request. The S3 library tries a request that got no answer up to ten times, so a server that has stopped altogether holds a call for about five minutes.
A folder on a share that hangs is not covered, since its system calls cannot be given a limit.

## Test

`TestAnAnswerThatStallsFails` in `blob`. It fails without the fix.

## Attacked

The original reproduction gives no verdict now: `store set` lists the bucket, which its pretend server cannot do. A copy whose server answers with an empty list passes.
