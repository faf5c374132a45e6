# J102: does an executor that is often seated leak? No leak was found

**Found by** an independent reading of the manual, the journal and the code of 5b613b91.

**The suspicion.** The differential test ran out of 32 GB after about 140 seeds, with stopped machines of two variants still reachable.

**What was tried.** Each variant of a9c50f9f was driven through its interface: a machine ran two rounds and was stopped, and the next started on the same open store. The table has the live heap in MiB at each quarter of the run.

| Variant | Seatings | Live heap |
|---|---|---|
| `lsm` | 200 | 73, 68, 68, 112 |
| `btree` | 200 | 66, 36, 27, 33 |
| `isam` | 300 | 12, 14, 15, 15 |
| `pagelog` | 300 | 8, 9, 10, 10 |

The figures include the model and the growing state. So `lsm` and `btree` keep some stopped machines for a while, but their number does not follow the seatings.
Those two were measured after many collections. After only one they held up to 215 and 153 MiB.

Three whole seeds of the differential test then ran on `lsm`, `btree` and `pagelog`. One collection after a seed, the first two still held 54 to 158 MiB. After six more, each held under 0.4 MiB, with no goroutine left.

**The likely cause of the test's growth.** Garbage that outlasts one collection counts as live, so the collector waits longer each time. An executor gives its collector a limit, and the test does not. The 140 seeds were not run again.

**Test.** None was kept.
