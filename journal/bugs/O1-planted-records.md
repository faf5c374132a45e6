# O1: a client's bytes became records of a monitor's log

## How it showed

Requests that failed left a forged snapshot in a follower's log file. The file was reused, the follower was killed while its log ended
at those bytes, and it read them as a record. It won the election, the wardens deleted all nine stores, and an empty cell served.

## Cause

A checksum tells a segment's records from the old bytes of its file. Its salt was the node's life, which every view carries.
Journals and kept checkpoints had the same salt, and a recovered log had the time of the recovery.

No salt mends a CRC altogether. It is linear, so anybody can choose two records that have the same one under every salt, and a torn write
leaves a new frame before old bytes. That was shown on the log alone.

## Fix

Each segment draws its own salt from the system's randomness when it begins, and so after the old bytes in its file were written.
No caller passes a salt any more, so none can pass a known one. `recover` reads with the same code.
The checksum is now a keyed one: 32 bits of the hash of the record's GMAC, under a key made from the salt, with the offset as the nonce.

Records are not encrypted. A disk that puts one block in the place of a file's first could still put a client's bytes where a header belongs.

## Cost

Segments are written in format 2, from the first start on. Format 1 is still read, but a program that knows only that refuses the folder as
foreign, so there is no way back to one. The checksum took 0.26 µs for a record of 100 bytes, and ran at 5 GB/s on long ones, where the CRC took 0.02 µs and ran at 24 GB/s.

## Test

`wal.TestBytesLeftInAReusedFileNeverPassForARecord`, `TestNoTwoSegmentsShareASalt` and `TestATornRecordNeverPassesForAnother`. They fail without the fix.

## Attacked

A second reader took out the drawn salt, and then the keyed checksum, and the tests failed each time. The two mutants of the checksum are still killed.
By reading, no way was found to plant a record. The last segment of a log in format 1 is still read with its known salt, at the first start after the upgrade.
