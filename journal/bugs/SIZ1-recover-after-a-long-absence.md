# SIZ1: `recover` refused every sound store after a long absence

**Found by** independent testing of large sizes on 1270936f.

**How it showed.** With over 8 GiB of checkpoints kept for an absent executor, `recover` called each sound folder "larger than any that a node writes", and advised trusting the stale one.

**Cause.** The reader of untrusted folders took 8 GiB and 4,096 files at most, while an executor may keep 128 GiB. The warden's guard for a store that is ahead of the log used the same reader, and took any error for an empty store.

**Fix.** The bounds are now above what an executor can write, and the reader holds no descriptor between reads. `recover` still reads all of the log, since the absent executor catches up by those certificates. The guard reads only the newest segments, and passes over files that cannot be read. While the warden lacks descriptors or memory, or a read fails on a disk that fails as a whole, it keeps the store and says why. Other errors prove nothing, since a liar can cause them.

**Cost.** `recover` takes time in proportion to the kept checkpoints, and a liar's folder can make it read 256 GiB.

**Test.** `recovery.TestTheCheckpointsOfALongAbsenceAreGathered`, `warden.TestOnlyAMonitorsSignatureKeepsAStoreThatIsAhead` and `wal.TestSalvageGoesBackOverAGapOnlyAsFarAsItIsAsked`.
