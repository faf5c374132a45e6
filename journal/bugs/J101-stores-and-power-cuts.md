# J101: do the stores outlast a power cut? No bug was found

**Found by** an independent reading of the manual, the journal and the code of 5b613b91.

**The suspicion.** In [old runs](../long-outages.md#left-as-it-is), 23 nodes found their data damaged after a power cut. Each had been rolled back before, by a copy that the lab did not sync.
The lab has synced it since f535edbe. But the tests of power cuts demanded only right answers and a whole cell, which a cell also gives if it rebuilds a broken store.

**What was tried.** On the programs of a9c50f9f, a cell of all four variants with standbys lost its power 60 times, at random moments under 500 operations a second. Each node had its own ext4 volume, which dropped all that was not synced.
Nothing was rolled back. No node logged damage, the cell was whole after each cut, and 475,883 answers were checked with no violation.
As a control, the same test scribbled on a standby's files in place of the cut, and failed as it should.

**What that does not show.** The state was small, beginning with 2,000 files, so few cuts can have met a large compaction. These volumes tear no sector. The cause of the old 23 stays inferred, and their variants are gone.

**Test.** `TestPowerCutsAloneDamageNoNodesData`. The run above had `-power-cuts 60 -seed 101`.
