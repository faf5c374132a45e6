# SF2: a store at its reserve raised no alarm

**Found by** independent testing of the fix of [OPS6](OPS6-a-store-that-took-no-saves-raised-no-alarm.md).

**How it showed.** Deposits filled the disk of the store's folder. Every `put` failed for want of space, and `status` said healthy.

**Cause.** The trial looked for a disk with no block left. Saves stop at [the reserve](PUB2-a-deposit-filled-the-disk.md), so they never leave one like that.

**Fix.** The trial asks as a save does, for one inode and 256 KiB.

**Cost.** The alarm comes while the last small files still fit.

**Test.** `TestContentsLeaveADiskItsReserve`.
