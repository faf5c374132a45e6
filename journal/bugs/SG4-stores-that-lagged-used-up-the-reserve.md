# SG4: stores that lagged used up the reserve

**Found by** independent testing of the disks on a0eee715.

**How it showed.** An administrator made about 3,000 files a second on a disk of 2.5 GB, with executors of 4 GiB. Her writes were refused at half the reserve, but the disk then filled to the end, and every executor stopped.

**Cause.** A store's files may lag by a minute. That minute takes its room after the refusals have begun, and can be larger than the reserve.

**Fix.** A store is flushed once the checkpoints that its files lack are larger than its executor's share of the room above the reserve. In three such runs, 70 to 139 MiB then stayed free.

**Cost.** Stores flush more often on a disk with less room than a minute of their writes. That was not measured.

**Test.** `checkpoint.TestAStoreLagsByNoMoreThanItsDiskHasRoomFor`.

**What remains.** An engine's merges still take room after the refusals. So do an administrator's removals, which are never refused and leave records in the trash: an `rm -r` of 100,000 files with locators of 1,000 bytes took the last 200 MiB, and stopped the cell.
