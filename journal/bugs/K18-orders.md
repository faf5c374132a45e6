# K18: orders were too free, and lapsed in silence

**How it showed.** `rebuild` was accepted until two variants were left, one of which might be the liar. An order that was accepted could lapse, and nobody was told.

**Cause.** The check counted variants. The leader answers an order at once, and keeps it only in its memory.

**Fix.** [An order is refused](../giving-up-a-copy.md) if the cell would need that copy beside one liar and one lost machine.

An order to eject, rebuild or rotate now also goes into the log, and is answered only once that entry is committed. If the leader goes first, the administrator is told that the outcome is unknown.
An order that is in the log, and that nobody is carrying out, raises an alarm for ten minutes, or until it is given again.

**Cost.** A small pool rebuilds one copy at a time. An answer takes one commit longer. The log and the state each have a new field, which the last release ignores.

**Test.** `TestOrdersToRebuildLeaveEnoughForALiarAndALostMachine` and `custody.TestAnOrderIsAcceptedExactlyIfTheCellStillSurvives`;
`control.TestAnAcceptedOrderIsCarriedOutOrReported`, which was expected to fail before, and `monitor.TestAnOrderIsAnsweredOnlyOnceItIsCommitted`.
The first of these two changed its leader before the order was committed, which is now before it is accepted, so it commits one round first.

## Attacked

The tests fail when the alarm is taken out, and when the leader answers before the commit. A second reader found nothing more, by reading.
