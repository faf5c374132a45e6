# XB1: half a store counted as whole

**Found by** independent testing of executors that come back on 5b613b91.

**How it showed.** A standby crashed during a resync, and its file `resync` came back empty. It then counted as current, and could vote.

**Cause.** An empty or missing list of what a store lacks meant that it lacked nothing. An empty `off-chain` likewise meant that all was well.

**Fix.** A new file, `standing`, holds one of four texts: whole or being rebuilt, and on the chain or off it. Any other contents are damage. So are a store that is being rebuilt without its list, and a store with neither file. Releases 0.4.0 and 0.5.0 always left a `resync` file, so a folder with that and no `standing` is theirs, and is adopted in place.

The other small files were read for the same mistake. `resync-tally` is for show. Without `monitor-state` a recovery doubts. An empty note of a recovery is an error. A monitor without its log is blank, and counts for nothing. `refilling` and the note of a founding are names, which cannot be emptied.

**Cost.** One more small file. A whole store that loses it is rebuilt. So at first was one whose resync an earlier release finished ([TI2](TI2-a-resync-that-the-last-release-ended.md)).

**Test.** `checkpoint.TestHalfAStoreIsNotWholeWhicheverFileIsLost` and `TestAStoreOfAnEarlierReleaseIsTakenForWhatItIs`.

**What remains.** If `resync` is emptied and `standing` is removed as well, the folder is just like a whole one of an earlier release. Only the audit finds that. A `refilling` mark or a note of a recovery that is removed still reads as none.

## Attacked

Stores of 0.4.0 and 0.5.0 were upgraded, taken back and upgraded again, with a kill each time. None was set aside.

## A bug that the fix brought

The simulator's seed 387 flipped a bit in the new file on two executors of two variants, and then cut all power. Neither could start, so the leader waited for their word on its log for ever.
The file's few texts differ in length, so one spoilt byte is now read through and mended (`TestNoFlippedBitChangesOrHidesAStoresStanding`). Worse damage to two variants, with a power cut, still needs `admit`, as it does for any of their files.
