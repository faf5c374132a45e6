# PUB2: a deposit filled the disk of `up`, with no way out

**Found by** independent testing of an archive as its users run it on 1270936f.

**How it showed.** An administrator's `put` wrote to the last block. Every executor stopped, and `rm` and `collect` need them.

**Cause.** No writer of blobs knew of the reserve, and the gateways exempted uid 0 from it.

**Fix.** A store in a local folder [leaves the reserve](../contents-leave-the-reserve.md), and gives `ENOSPC`. At half the reserve an administrator can add nothing either, but can still remove and collect.

**Cost.** A folder with no cell on its disk, unless it is the top of that, also leaves 512 MiB, or a quarter of a smaller disk. Each 256 KiB that is saved costs a `statfs`.

**Test.** `blob.TestContentsLeaveADiskItsReserve`, `reserve.TestContentsLeaveRoomForALargeStoreThatTheirWardenHasNoted` and `test.TestNoWriteOfAUserUsesUpTheReserve`.
