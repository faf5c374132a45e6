# J70: in a small pool, one absent executor fills the log (open)

**Found by** an independent reading of the manual, the journal and the code of 5b613b91.

**How it showed.** With three executors, of which one is down, the monitors' log counts as full at 32,768 checkpoints. `sim.TestAFullCellRefusesWithAnAlarmAndIsWholeAfterAnEmptyReturn` shows whole cells that then refuse all requests, and serve again once it returns.

**Cause.** The log is trimmed only to a checkpoint that would outlast one lying variant and one lost disk, which here takes all three stores. And it has [a bound](L1-a-long-absence.md).

**Why it is open.** Of the two that are left, one may lie. A trim on their word would leave confirmed writes on one honest disk. Refusing loses nothing.

**No rule of trimming can mend it.** Let C be absent, and the log be trimmed past C's store on the word of A and B. If A has lied and B's disk is then lost, both of which are covered faults, nothing holds the writes in between.
The leader cannot tell that history from one in which A is honest, nor a liar that confirms nothing from an honest C that is away. So the monitors must keep every such write, and any disk fills in the end. No second reader has attacked this.

What can be gained is time, or copies. The log's bound is the leader's memory, and could be its disk if rounds were served from there and snapshots did not hold every certificate. A second copy each of A and B, on other machines, lets the log be trimmed as it is. The first was not built.

**Test.** `control.TestTwoOfThreeExecutorsServeHoweverLongTheThirdIsAway`, which is expected to fail.
