# J93: two seats could share a machine for good

**Found by** an independent reading of the manual, the journal and the code of 5b613b91.

**How it showed.** With four variants and few standbys, two seats stayed on one machine. Commit 3e24e4f3 had given two tests of `deploy` easier pools for that.

**Cause.** The search for a safer seating changed no seat's variant.

**Fix.** If the variant in reserve gives a safer seating than any without it, it takes a seat. It does not if it has a lie on record, while it is being avoided after losing a seat, or just after a race. The two tests have their first pools again.

**Cost.** Where only a known liar could part two seats, they stay together.

**Test.** `control.TestTheVariantInReservePartsSeatsThatNoOtherCopyCan`, `TestNoSeatIsMovedBackToALiarToPartTheSeats`, `TestWatchReplacesTheMachineOfEachGatewayInTurn` and `TestOneEditReplacesAMachineAndAddsNodes`.

## Attacked

The latest fix was read by an independent tester, who found nothing.
