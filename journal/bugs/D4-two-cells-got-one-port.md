# D4: nodes of two cells got one port

**Found by** independent testing of the operator's tools on 5b613b91.

**How it showed.** One cell committed a move late, and another had meanwhile been given the same port. One node could never start, and no run of `--apply` mended that.

**Cause.** A move took the lowest port that was free in the committed layouts, and cells commit apart.

**Fix.** A machine's ports are dealt to the cells in turn, and a node that moves takes one of its own cell's. A plan also moves a node whose port an earlier cell's node has. That mends layouts from 0.5.0, and the races that are left: a cell that is added during a move, or one whose share of the 128 sets of ports is used up.

**Cost.** With several cells, the ports in use have gaps. All stay below the warden's.

**Test.** `cluster.TestMovesOfTwoCellsNeverTakeOnePort`, `cluster.TestAChangePartsTwoNodesThatHaveOnePort`.

**Attacked.** The change was read, and its script run again. No fault was seen.
