# K18: orders were too free, and lapse in silence

**How it showed.** `rebuild` was accepted until two variants were left, one of which might be the liar. An order that was accepted could lapse, and nobody was told.

**Cause.** The check counted variants. The leader answers an order at once, and keeps it only in its memory.

**Fix.** This is only the first half. [An order is refused](../giving-up-a-copy.md) if the cell would need that copy beside one liar and one lost machine.

**Cost.** A small pool rebuilds one copy at a time, and a liar can hold rebuilds up (L15).

**Test.** `TestOrdersToRebuildLeaveEnoughForALiarAndALostMachine` and `custody.TestAnOrderIsAcceptedExactlyIfTheCellStillSurvives`.

**Still open.** `control.TestAnAcceptedOrderIsCarriedOutOrReported` is expected to fail. A rebuild lapses when its standby dies, and a rotation when the leader changes, with no alarm.
A fix would answer an order only once its entry is committed. We did not try it.
