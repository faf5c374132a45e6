# RD2: `cp -r` put back a mark that was believed

**Found by** independent testing of the fixes to recovery.

**How it showed.** One machine was away, and another's data was put back with `cp -r`. A plain `admit` lost a confirmed write.

**Cause.** Such a copy keeps each file's inode and sets no times, so it looks like the node's own write.

**Fix.** The seal also covers the time of change of an empty file, `high-water.anchor`, which the node never writes. A time inside the mark would have needed a bound on how long a write takes.

**Cost.** One more file, and two system calls for each mark. A restore that rewrites the mark alone, and sets no times, still passes.

**Test.** `highwater.TestOnlyTheFileThatWasWrittenInThisBootIsBelieved`.

The fix of [RD3](RD3-an-original-keeps-its-mark.md) has since replaced the seal and its test.
