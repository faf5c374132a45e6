# SIZ2: a walk held every file that was added behind it

**Found by** independent testing of 1270936f.

**How it showed.** Beside a million deposits in a directory that it had passed, `find` held 731 MiB.

**Cause.** It gathered the stamped entries of all changed directories at once. It also kept a whole entry for each such directory, and mapped every old entry of those to look for repeats.

**Fix.** It goes back in batches of about 32,000 (`client/walk/relist.go`). Each batch costs a search of the trail, which alone would be quadratic. So once one is full, the walk drops the files that are known to be new or that no rename or link has brought. Repeats are sought two million inodes at a time.

**Cost.** A walk beside very many deposits meets few of them, which it never promised.

**A wrong first try.** A stray that later turned out to be new was never visited, and stayed a stray until the walk failed. The oracle met that with batches of two.

**Test.** `TestAWalkHoldsOnlyABatchOfWhatCameBehindIt`, `TestAWalkInSmallBatchesMissesNothing` and `TestARepeatIsFoundAmongMoreFilesThanOneSearchHolds`.
