# M6: one of two mappings was told that its dropped changes were saved

## How it showed

Two descriptors on one machine mapped a file and changed different pages, one of which another mount had changed. Both changes were dropped.
The second descriptor got `ESTALE`, and the first one's `msync`, `fsync` and `close` succeeded.

## Cause

The kernel writes all dirty pages through one descriptor that has mapped the file, and only that one counted as a writer.

## Fix

`writePages` counts pages as written by every handle that could have a mapping. If it refuses them it drops the draft, and records the failure
in each of those handles. It does not return the failure to the kernel, which hands it to the next `close` of the file, even a reader's.

Pages are now laid over the contents that they were read from, and merged at the save like any other write. Before, a `stat` that showed a newer
version made them count as out of date, which was how M12 lost a mapping's write.

## Cost

A descriptor that is open for reading and writing is told of dropped pages even if it never mapped the file. Linux does not tell a mount of `mmap`.

## Test

`TestEveryMappingIsToldThatItsChangesWereDropped` and `TestAStatDropsNoMappedWrite` in `internal/tools/mount`. Both fail without the fix.

## Attacked

A second reader ran the original reproduction, which passes, and found no other way to the same harm by reading.
