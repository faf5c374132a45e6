# RK4: old wardens added a cell without a leap

**Found by** independent testing of the fixes to recovery, import and wardens.

**How it showed.** An imported deployment was upgraded, but for the restart of its wardens, which may wait. A cell that `deploy --apply` then added drew numbers from 2, as in [B1](B1-an-added-cell-drew-numbers-again.md).

**Cause.** A monitor learns of the import from its warden, and one of 0.5.0 does not say.

**Fix.** A warden tells `deploy` that it does. With or without `--apply`, that adds no cell to an imported cluster while one answers otherwise.

**Cost.** One field in a warden's answer. A plain `deploy` that adds a cell now asks the wardens.

**Test.** `deploy.TestNoCellIsAddedToAnImportedClusterUnderAnOldWarden`. `test.TestAPlainDeployAddsNoCellToAnImportedClusterUntilItsWardensAnswer` has the command itself refuse, and then sees the added cell leap.

**The rest.** A plain `deploy` cannot tell a warden of 0.4.0, or one that it cannot reach, from one that is stopped. So it also refuses while a machine of the cluster that would get one of the new monitors is silent (`deploy.TestNoCellIsAddedToAnImportedClusterUnderAWardenThatIsNotHeard`).
We first had an added cell leap unless its warden denied an import. That failed, since stopped wardens of 0.5.0 may start again with monitors of 0.5.0.

**Attacked.** The change was only read, and no fault was seen.
