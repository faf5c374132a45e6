# O12: no election ended beside one very slow disk

**How it showed.** One follower's syncs took 850 ms, and the leader was killed for good. There was no leader for a minute.

**Cause.** A vote waits for a sync, and a candidate began afresh after 800 ms at most.

**Fix.** The monitors already tell each other how long their disks take. A candidate now allows five syncs of the slowest disk in the fastest majority, and up to three more at random.
That was not enough: both followers stood within one sync, and split the votes. So one whose disk is slow also leaves a faster one three syncs to ask first. A slow disk that the election does not need adds nothing.

**Cost.** Beside such a disk, a campaign that fails is repeated up to eight syncs later. Each was counted as 2 s at most, which was [J72](J72-an-election-beside-a-very-slow-disk.md).

**Test.** `TestAnElectionEndsBesideOneSlowDisk` and `sim.TestALeaderIsElectedBesideOneSlowDisk`.
