# RE5: a read from the cache is not counted

## Who found it

Independent testing of the fixes to the mount, on 4aa21e20. Its script passes on 5b613b91.

## How it showed

This bug is open. After a merge, a second descriptor read the file. The first then read the other mount's byte, and got `ESTALE` for changing it. Nothing is lost, and the write works after another read.

## Cause

The mount hears of no read that Linux answers from its pages.

## Fix

None yet. Counting any descriptor's read brings U1 back. Giving later opens a view of their own would not help descriptors that share one already, and was not built.

## Cost

A false refusal, with no lock.

## Test

`TestAReadFromTheKernelsCacheLetsADescriptorWrite` in `internal/tools/mount`. It has the build tag `known`, and fails.
