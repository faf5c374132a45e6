# O3a: the bolt store committed blocks whose loss another thread had heard of

## How it showed

On Btrfs, over a loop device that failed some writes, the store was corrupt at the next start in 5 of some 800 trials ([O3](O3-failed-syncs.md)).
A trace showed a drain and a commit both waiting in `sync_file_range` on the file of leaves. The drain got `EIO`.
The commit heard nothing, synced, and wrote a root that named the lost blocks.

## Cause

The kernel tells of a lost write once for each open file, to whoever asks first, and for whichever blocks. The store took each call's result
to be about that call's own blocks. A commit looked for a drain's failure only before it began and after it had replaced the root.

The same mistake was in one more place. Five error numbers from `sync_file_range` were ignored, as meaning that the call is not offered.
A lost write can be reported with such a number too, and the next sync would then succeed. That was found by reading.

## Fix

All changes to the store's files take turns, and the first failure is kept under the same lock and given to every later one (`serialDisk`).
So no write, sync or new root begins after any has failed. An error from `sync_file_range` is ignored only if a call without flags, which does nothing, is refused in the same way.
The variant writes no other files, and maps none.

## Cost

Up to four drains and a commit used to write at once. Now one does, and drains wait to write while a commit syncs. They still read and merge side by side.
Loading 370 MB into a store and closing it took 1.0, 1.5 and 1.8 s, where it took 0.5, 1.1 and 1.1 s, on a busy machine.
A whole resync was not measured. No format changes.

## Test

`store.TestNoCommitOvertakesADrainThatHearsAFailure` and
`varianttest.TestAStoreNeverWaitsTwiceAtOnceOnOneDescriptor`, which needs `strace`. Each fails without its part of the fix.

The trials on Btrfs were run again, and each met a failed write. With the fix none of 640 broke, and without it 1 of 320.
That rate is too low for the trials to prove much alone. Earlier runs, outside a mount namespace of their own, are not counted, since their mounts
often failed with or without the fix. They showed the corruption twice without the fix, and never with it.

## Attacked

A third reader read the later change, and by reading found nothing.
