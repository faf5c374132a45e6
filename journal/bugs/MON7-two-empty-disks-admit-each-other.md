# MON7: two monitors with empty disks admit each other

**Found by** independent testing of the monitors across partitions on 1270936f.

**How it showed.** Of four monitors two lost their disks. One was admitted, and rebooted before any leader had filled its log. The two then admitted each other beside a stale third, and the cell denied a confirmed write.

**Cause.** Only two *blank* disks were no witnesses for each other, and a saved admission made a disk count as not blank. The floor that stood in for the lost log was in memory alone. Half a log would have done the same.

**Fix.** Two monitors that are *refilling* are no witnesses for each other. That mark is on the disk until the log has reached the floor.
A refilling monitor stays a witness for one that has lost nothing. Otherwise three monitors could not come back from a power cut that took one disk.
Two of which one at least has a log still count each other once every monitor has answered. Nobody is then left to wait for, and the executors can show whether the newest log is stale. Without that, a cell with a sound third log needed an operator.
The first form asked for a log of both. CI then found a cell that stayed down after one monitor lost its log and another only its record of stints (`TestMonitorsAndGatewaysReturnFromUnreadableSectors`).
The model then found a new cell that could not elect: one monitor restarted before its first entry came, and another lost its disk. So an empty log now begins a refilling only if the disk is blank.

**Cost.** If two of three monitors have empty logs, though one has been admitted, they wait for an operator, as two blank ones did.

**Tests.** The models `four-after-two-losses` and `deep-four-after-two-losses` in `rejoin.TestModel`. With the former rule both lose a committed entry.
