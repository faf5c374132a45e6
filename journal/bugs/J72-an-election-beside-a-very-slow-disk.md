# J72: an election never ended if a monitor that it needed synced slowly

**Found by** a reading of the journal, and shown in the simulator with syncs of 12 s.

**Cause.** A candidate counted a sync as 2 s at most, and began afresh before the vote came. It also took the quick disk of a monitor without a vote for one that could elect it, and then syncs of 2 s were enough.

**Fix.** The wait is kept as a number of syncs, and goes by what the voters' disks take at each moment. So it needs no bound, and ends as soon as a disk that hung recovers or is no longer needed.

**Cost.** Beside such a disk, a campaign that fails is repeated five to eight syncs later.

**Test.** `sim.TestAnElectionEndsHoweverSlowADiskThatItNeeds`.

**Attacked.** See [the design](../followers-leave.md#attacked).
