# `du` counted twice a file that moved ahead and gained a link

**Found by** independent testing of clients' records on fdd81a9d.

**How it showed.** Beside `mv a z/one; ln z/one z/two`, `du` exited 0 with two files in a tree of one.

**Cause.** `du` forgot a file once it had met as many names as the file had. So it could not take back the count from the first meeting, when the file had one name.

**Fix.** It forgets no file that it has met with several names.

**Cost.** About 70 bytes for each such file, until the end.

**Test.** `archive.TestDiskUsageCountsOnceAFileThatMovesAheadAndGainsALink`.
