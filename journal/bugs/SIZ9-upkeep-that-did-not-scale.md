# SIZ9: the store's upkeep did not scale

**Found by** independent testing of 1270936f, by reading. Each was then shown in a test, at a small scale.

**How it showed.** `store set` read all but four million blobs several times, some while the former store was closed. A sweep read the whole trash again for each four million dead blobs that it had to spare. An export fetched one piece of changes at a time, and would fall behind the rated load from a round trip of 125 ms.

**Cause.** The first two had bounded their memory by forgetting.

**Fix.** Both keep names in hash tables in a temporary file (`blob/nameset.go`). A sweep asks the marks before the trash. An export that is behind its ranges asks for eight checkpoints at once.

**Cost.** Beyond a million names, 25 to 100 bytes of `$TMPDIR` for each. None of it was timed at full size.

**What is left.** `store set` lists the store once for each four million blobs that a mark names, and a sweep reads a mark's list once for each few million that it spares. [T4](../trash.md#why-a-run-reads-the-unexpired-records-t4) stays.

**Test.** `TestAStoreIsCheckedWithOneReadOfEachBlob`, `TestASweepReadsTheTrashOnceHoweverManyBlobsThatKeeps` and `TestADistantCopyKeepsUpWithTheCheckpoints`.
