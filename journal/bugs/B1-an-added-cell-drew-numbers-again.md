# B1: a cell that the backup lacked drew numbers again

**Found by** independent testing of backups, recovery and upgrades on 5b613b91.

**How it showed.** In a restored cluster, a cell that had been added after the backup gave out the original's inode numbers, fencing tokens and cursors.

**Cause.** Only seeds leapt, and by a date that was fixed when the deployment was made.

**Fix.** The first round of every cell in an imported cluster is a leap, which two monitors' clocks date. That covers a cell that `up` or `deploy` adds, a spare one in the cluster file, and seeds that are made again from an old deployment's folder.
Such a leap marks no loss. No replay can pass a leap, so one for a late third seat begins after it.

**Cost.** One field in that round. The first start waits for two clocks to agree, and restarts the seats' machines once. A leader of 0.5.0 makes no such leap. A feed from a backup of rules 5 needs the older stretches of rules 7 to keep its old cursors past its first new event.

**Test.** `monitor.TestEveryCellOfAnImportedClusterBeginsWithALeapThatNoOneClockDates`.

## Attacked

Clusters that each earlier release had imported were upgraded under load, switched to rules 7, killed, recovered, exported and imported. Inodes only rose, and a feed's first and last cursors went on. Under old wardens an added cell made no leap ([RK4](RK4-old-wardens-added-a-cell-without-a-leap.md)).
In 16 imports, nodes were killed or paused, or the monitors' logs removed, within 0.3 s of the first leap. Each cell became whole, with rising numbers.
