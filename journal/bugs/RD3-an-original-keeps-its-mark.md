# RD3: the original of a copied folder kept its mark

**Found by** independent testing of the fixes to recovery.

**How it showed.** The data was copied, and the cell ran on the copy. With the original back and the monitors' logs lost, `recover` said that nothing was lost, and dropped a write.

**Cause.** Nothing had touched the original, so its marks were valid. No seal within a folder can tell.

**Fix.** A [mark](../high-water-marks.md) now lies in the machine's memory, under the node's name, and counts only for the folder on which its writer was the last instance to run. The seals are gone.
That also covers a file system's snapshot, a time under 0.5.0, and the last milliseconds, since the mark is written before the reply.

**Cost.** One small file in `/dev/shm` for each monitor and gateway. Where that is missing or emptied, as in a new container, `recover` and `admit` need `--accept-loss`.

**Test.** `TestRecoverAsksWhenOriginalsComeBackAfterTheCellRanOnTheirCopies`, `highwater.TestAMarkIsBelievedOnlyForTheFolderThatItsNodeLastRanOn`.

**What remains.** If a copy ran on other machines, or these were put back with their memory, every bit that `recover` can read is as if nothing had happened. The report says that it cannot see those two.

## Attacked

A copy that was put back after a time under 0.5.0 passed for the last folder ([RK3](RK3-a-copy-outlived-a-time-under-the-last-release.md)). Under the wardens of both earlier releases, a recovery after a kill under load needed no `--accept-loss`, and lost nothing.
