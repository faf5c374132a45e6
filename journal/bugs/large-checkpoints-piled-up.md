# Large checkpoints piled up in every executor

**Found by** `make soak`, in which executors of 2 GiB held over 5 GiB under a hundred hostile users.

**How it showed.** That figure was not met again on three cores. Of the 16 attacks tried there, `xattr-writes` took most. With 512 MiB it made the four variants hold 650 to 829 MiB.

**Cause.** A heap profile of `btree` had 177 MB of fetched checkpoints and 139 MB of a log's buffers, beside 123 MB of its own.
The host bounded checkpoints by their number: six behind the store, and eight and more ahead. A log kept for good the buffers of its largest write.
By reading, the rating admits 128 MB a second of large values, and while the cell waits for a store it cuts only every 2 s. Fourteen such checkpoints are 3.6 GB.

**Fix.** Those behind and those ahead may each have a sixteenth of the memory, beside the last applied and the next two. A download is allocated once, and a log lets go of buffers over 32 MiB.

**What is left.** Before the last of those changes the same attack made three variants hold 532 to 658 MiB, in one run. One checkpoint is still as large as its rounds make it, and a seat's backlog may be 256 MiB whatever its memory. The soak was not run again.

**Test.** `checkpoint.TestFewLargeCheckpointsAreFetchedAhead`, `TestFewLargeCheckpointsStayInMemory` and `wal.TestOneLargeRecordDoesNotStayInMemory`.
