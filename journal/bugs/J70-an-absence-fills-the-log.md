# J70: in a small pool, one absent executor fills the log (open)

**Found by** an independent reading of the manual, the journal and the code of 5b613b91.

**How it showed.** With three executors, of which one is down, the monitors' log counts as full at 32,768 checkpoints. `sim.TestAFullCellRefusesWithAnAlarmAndIsWholeAfterAnEmptyReturn` shows whole cells that then refuse all requests, and serve again once it returns.

**Cause.** The log is trimmed only to a checkpoint that would outlast one lying variant and one lost disk, which here takes all three stores. And it has [a bound](L1-a-long-absence.md).

**Why it is open.** Of the two that are left, one may lie. A trim on their word would leave confirmed writes on one honest disk. Refusing loses nothing.

**Test.** `control.TestTwoOfThreeExecutorsServeHoweverLongTheThirdIsAway`, which is expected to fail.
