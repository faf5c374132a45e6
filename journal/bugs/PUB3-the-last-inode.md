# PUB3: a user took the last inode, and stopped the cell

**Found by** independent testing of an archive as its users run it on 1270936f.

**How it showed.** Small files used up the inodes of `up`'s disk, with 94% of its bytes free. All executors stopped, and `rm` failed.

**Cause.** The reserve counted only bytes, while confinement also ends an executor for inodes.

**Fix.** The reserve has both, for the wardens and for [the content store](PUB2-a-deposit-filled-the-disk.md).

**Cost.** 16,384 inodes, or a quarter of a smaller number.

**Test.** `blob.TestContentsLeaveADiskItsReserve`.
