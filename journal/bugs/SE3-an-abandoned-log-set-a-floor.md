# SE3: an abandoned recovery kept an empty monitor from voting

**Found by** independent testing of [lives](../lives.md).

**How it showed.** A recovery was installed on one machine of four and given up. Another lost its disk, and the two booted before they reached the rest. The cell then had no leader, and `status` advised a recovery.

**Cause.** An untried log hid from an empty monitor only once it had heard a former log. The empty one took its end for a floor, which the live logs never reach.

**Fix.** It hides until it is on a majority, with the empty disks counted.

**Test.** `sim.TestARecoveryThatWasGivenUpSetsNoFloorForAnEmptyMonitor`.
