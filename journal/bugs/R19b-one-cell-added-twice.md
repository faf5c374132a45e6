# R19b: two copies of the folder added one cell twice

**Found by** reading the design of committed layouts for faults.

**How it showed.** Two copies each added the cell on other machines, and both sets of nodes started.

**Cause.** A new cell has no log that could choose between two first layouts.

**Fix.** The first cell commits a *claim* that holds the new cell's first layout (`layout/claim.go`). A warden whose folder makes a claim starts and offers nothing of that cell until the same claim is committed. `--apply` in the copy that lost takes the layout from the claim. A hash would not do, since the loser's folders may have replaced all of the winner's.
The claim stands among the layout's ancestors. A new field would not be covered by the signature that monitors of 0.5.0 check.

**Cost.** A new cell starts only while the first has a leader. The first cell's next 64 layouts are each about 1 kB longer. Wardens of 0.5.0 heed no claim.

**Test.** `cluster.TestTwoCopiesOfTheFolderThatAddOneCellMakeNoTwins`, `test.TestACellThatTwoCopiesOfTheFolderAddBeginsOnce`.

**Attacked.** A cell was added while two wardens of four were of 0.5.0. It began once, under rules 7, so its nodes on an old machine waited for the upgrade. An addition that was never copied could not be taken back ([RX1](RX1-an-uncopied-cell-was-added.md)).
