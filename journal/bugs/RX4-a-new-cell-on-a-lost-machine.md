# RX4: a plain `deploy` put a new cell on a lost machine

**Found by** independent testing of the fixes to `deploy`, on 87616ea3.

**How it showed.** A cell was added while one machine was lost, and that machine got one of its monitors. The cell never began, and the root could not be listed.

**Cause.** A plain run avoided machines that are off only if it moved a node.

**Fix.** It avoids them whenever it adds a cell, as `--apply` does.

**Cost.** It refuses if too few other machines can take the cell. With no warden in reach, it cannot tell which are off.

**Test.** `test.TestAPlainDeployPutsNoNewCellOnALostMachine`.
