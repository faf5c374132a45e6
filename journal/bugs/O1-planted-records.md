# O1: a client's bytes became records of a monitor's log

## How it showed

Requests that failed left a forged snapshot in a follower's log file. The file was reused, the follower was killed while its log ended
at those bytes, and it read them as a record. It won the election, the wardens deleted all nine stores, and an empty cell served.

## Cause

A checksum tells a segment's records from the old bytes of its file. Its salt was the node's life, which every view carries.
Journals and kept checkpoints had the same salt, and a recovered log had the time of the recovery.

## Fix

Each segment draws its own salt from the system's randomness when it begins, and so after the old bytes in its file were written.
No caller passes a salt any more, so none can pass a known one. `recover` reads with the same code.

## Cost

Eight random bytes for each segment. The format is the same.

## Test

`wal.TestBytesLeftInAReusedFileNeverPassForARecord` and `TestNoTwoSegmentsShareASalt`. Both fail without the fix.
