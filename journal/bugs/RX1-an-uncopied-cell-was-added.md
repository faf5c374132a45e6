# RX1: a cell that was never copied was added on a lost machine

**Found by** independent testing of the fixes to `deploy`, on 87616ea3.

**How it showed.** A plain `deploy` added a cell, nothing was copied, and the edit was taken back. After a machine was lost, `--apply` insisted on that cell, and started it with a monitor on the lost machine. It never began, and the root could not be listed.

**Cause.** The fix of [D1](D1-an-uncopied-step-was-made-unchecked.md) withdrew only moves.

**Fix.** A plan leaves a cell out if the first cell has a leader and has not committed its claim, and no warden that answers knows of it. If the cluster file still asks for the cell, it is placed anew.

**Cost.** If a warden that was silent returns with the cell in its folder, the cell counts again.

**Test.** `test.TestACellThatWasNeverCopiedIsNotAdded`.
