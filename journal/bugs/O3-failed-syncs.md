# O3: what a failed sync left in the page cache was taken for durable

## How it showed

A thin pool under ext4 filled for moments. The cell mended itself, said "healthy" and confirmed more writes. After a clean reboot the logs had holes,
and the cell answered nothing. In some runs the stores were lost too.

## Cause

After a failed sync Linux keeps the pages, marked clean. The next life read them, synced nothing, and began a new segment. After the reboot the old
segment had a hole, all before the hole was dropped, and its files were overwritten. The engines read their own files the same way.
Neither the simulated disk nor the lab's failing syncs lost anything, so no test could see it.

## Fix

- **Logs.** Opening writes the last segment again, with the bytes that it has just read, and syncs it. No earlier one can be in doubt, since a header is
  written only after the segment before it was synced. A log whose write or sync has failed refuses every later one.
- **Gaps.** Files outside the unbroken run are neither reused nor removed until the log is trimmed in this life, and a journal is not trimmed while
  the rounds before its first are needed. A monitor whose log has lost its beginning, and has no snapshot, is damaged: its files are set aside and it returns blank.
  An executor with a gap is not called damaged. It claims only what it can reach from its store's marks, and fetches the rest. If nobody has that,
  it is stranded, and its folder is set aside. Nothing reads the records before a gap.
- **Stores.** Before an engine opens, the host syncs each file, writes again any blocks that were never written, and drops the file from the page cache.
  The engine then sees what a power cut could have left. Dropping alone was not enough: on Linux 7.3, ext4 then refused to read such blocks until the next mount.
  Finding them takes one `ioctl`, which executors may now make.
- **Names.** A node syncs its folders when it starts, in case the last life died between making a file and syncing its folder. No test shows this part.
- The other durable files (keys, the layout, `resync`, `monitor-state`, seeds, contents) are written afresh, and used only after their own sync has succeeded.
- **The lab.** A failed sync on the simulated disk loses its bytes at the next power cut. On real processes, `fail_syncs` lists them, and a power loss takes them away.
  That fault does not reach an engine's files.

Each variant must still end its process when one of its own writes or syncs fails, and never sync again and go on.

## Cost

Opening a log writes up to one segment, about 16 MB. Every start of an executor finds its store out of the page cache, so it opens and first serves
at the disk's speed. With 1.6 GB in each variant's store, settling took 0.11 to 0.23 s, and the whole opening 0.30 to 0.40 s, where it took 0.03 to 0.22 s.
The cost of the cold reads afterwards was not measured. No format changes.

## Test

`wal.TestAFailedSyncARestartAndARebootLoseNothing`, `TestNoSyncSucceedsAfterOneHasFailed`, `TestFilesBeforeAGapAreKeptUntilTheLogIsTrimmed`,
`raftlog.TestALogThatHasLostItsBeginningIsDamaged`, `executor.TestRoundsThatDamageCutsOffAreKeptWhileTheyAreNeeded`,
`process.TestAStoreIsOpenedOnlyOnWhatTheDiskHolds` (on a real ext4) and `TestAFailedSyncAndALaterPowerLossLoseNothing` (on real processes). Each fails without its part of the fix.

## Attacked

Each of the four stores ran on a loop device that failed some writes of data, was mostly restarted, and then lost its power. Its marks and all its records were checked.
That was done 160 times for each on ext4, 40 on XFS, and at least 25 on Btrfs; bolt had over 1,500 more. Not every trial met a failure. Nobody read a wrong record, and no mark fell.
The same trials on ext4 also passed without the settling, so they show that it does no harm, and not that it is needed.
Without root, settling left a sparse file of 100 GB sparse, and a preallocated one unchanged. It writes the unused part of that one once, which took 0.7 s for 512 MB.

**Found and fixed.** The kernel tells an old failure once for each file, and settling stopped at the first. Each such file cost a start, and 35 would have had a sound
store reported as damaged. It now goes through all the files. The test is `process.TestOldFailuresOfManyFilesCostOneStart`, which fails without that.

**Found and fixed (O3a).** Two threads of the bolt store waited in `sync_file_range` on one descriptor. The kernel tells a failure to only one of them.
A trace showed the other sync, hear nothing, and commit a root that names the lost blocks. The store was corrupt at the next start, and said so.
That happened in 5 of some 800 trials on Btrfs, and in none of some 850 on ext4. The waits now take turns and share their failure: see [O3a](O3a-a-failure-told-to-another-thread.md).
