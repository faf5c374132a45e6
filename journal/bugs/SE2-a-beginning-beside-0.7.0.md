# SE2: a cell that began again beside 0.7.0 took itself for a former life

**Found by** independent testing of [lives](../lives.md), which caused it.

**How it showed.** A cell that had once been recovered lost its disks, and began again while one machine still ran 0.7.0. It made one round, and its upgraded monitors then stopped for good.

**Cause.** Such a beginning has no number, and the wardens had noted the recovery's.

**Fix.** A monitor that knows of a numbered life does not begin beside one of 0.7.0, and `status` says to upgrade that.

**What is left.** If all the machines had gone back to 0.7.0 for the beginning, the cell stops at the next upgrade until `recover`, which gives it a number and loses nothing. To let it go on without one would let an old disk with the recovery's higher term win.

**Test.** `monitor.TestNoLifeBeginsBesideAnOlderMonitorOnceOneHasANumber`.
