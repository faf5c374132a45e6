# S14, S27, K33. An executor hoarded memory and disk unseen, and evicted its neighbours' pages

## How it showed

It filled shared memory and unmapped the pages, which the kernel kept. It opened a neighbour's file for neither reading nor writing, and had it dropped from memory. A removed file that was only mapped did not count as its disk.

## Cause

No limit counts shared memory, Landlock does not govern that mode of opening, and the warden looked only at descriptors. It also saw nothing of a process whose first thread had ended.

## Fix

seccomp refuses shared anonymous memory, huge pages and that mode. On a nearly full disk, a removed file of the folder that is only mapped counts as endless. A process whose first thread has ended is killed.

**K33 stays open.** The kernel's memory for socket buffers and for locks on byte ranges is charged to no process, and nothing shares out the page cache or the disk's bandwidth.
Counting sockets from `/proc` would miss those that are closed or not yet accepted, so it was not built. A control group for each executor would do it, and has not been tried.

## Cost

The warden reads each executor's list of mappings four times a second.

## Test

`TestAnExecutorCannotHoardSharedMemory` and `TestAnExecutorCannotEvictItsNeighboursPages`. New attempts in `TestEveryEscapeFails`, `TestHoardingIsNoticed` and `TestFillingTheDiskIsNoticedBeforeItIsFull`.
`TestHoardingIsNoticed` hoards read-only memory in place of shared memory, which is now refused. `TestHoardingInSocketBuffersIsNoticed` is expected to fail.

## Attacked

Under a root that may not trace, as in most containers, the warden saw none of an executor's descriptors, so a removed file filled the disk unseen. It now looks as the executor's user there
(`TestFillingTheDiskIsNoticedBeforeItIsFull/as_root_in_a_container`). By reading, an executor cannot hide from `/proc` by `prctl`, and `O_PATH` allows neither a lock nor `fadvise`.
On a disk that is over 95% full, an honest engine that unmaps and closes a removed file in the middle of a look may be restarted for it; that was not seen.
