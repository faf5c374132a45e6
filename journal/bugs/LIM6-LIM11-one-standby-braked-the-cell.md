# LIM6, LIM11: one standby braked the cell

**Found by** a review of the design on 1270936f, and then shown on real processes by independent testing of the limits.

**How it showed.** A cell at 1.4 times its rating, and a sixth of its capacity, fell to about a third of the rating when one standby was slow (LIM6). It refused 8,000 to 18,000 requests when a killed standby took seconds to open its store (LIM11).

**Cause.** Above the rating the cell waited for the slowest store of all, on a loan of three quarters of the rating. An exception for stores that had been unheard missed one that was heard while it opened.

**Fix.** The cell waits for stores only while under two variants have a standby that keeps up. The exception and the loan are gone ([one brake](../one-brake.md)).

**Cost.** In an overload, a slow standby now leaves the pool until it has caught up. In a cell that falls short of its rating, checkpoints are still cut 2 s apart for it, which refuses nothing.

**Tests.** `control.TestStandbysLagOnlyWhileUnderTwoVariantsHaveOneThatKeepsUp` and `flow.TestOneLaggardNeverHoldsAFullCellBelowItsRating`.
