# VAR4b: under a light load, `pagelog` took a descriptor for each pass

**Found by** its developer, by reading the code for what would not reach 200 GB.

**How it showed.** A resync of 10 million files in small pieces, with a flush after every few, left 5,003 files open. By the code, any load that writes less than a segment in 15 s adds up to 5,760 a day, and an executor has 16,384 descriptors.

**Cause.** Every pass seals the open segment, but the log was cleaned only after one had filled up. Replaced pages stayed for the same reason.

**Fix.** The log is cleaned after any segment is sealed. It may have twice as many as full ones would be, and 32, where it could have four times as many. That is about 6,400 at 200 GB.

**Cost.** What a light load writes is moved at least once more.

**Test.** `TestSmallSegmentsAreJoined`.
