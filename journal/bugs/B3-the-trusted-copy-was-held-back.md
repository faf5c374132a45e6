# B3: the trusted copy was held back

**Found by** independent testing of the core on 5b613b91.

**How it showed.** `trust` of a rearguard was accepted, and every resync stayed at nothing.

**Cause.** A rearguard waits for a third vote or ten more checkpoints. In a cell with one variant neither comes, and a resync asks only the trusted copy, at the certified checkpoint.

**Fix.** The trusted copy is never held back, not even for a replay. `trust` refuses a copy that a dissent has frozen, which could serve nothing either.

**Cost.** That copy replays nothing. Ending every hold by time was weighed and not built: a cell that stalls would lose its rearguards.

**Test.** `control.TestTheTrustedCopyIsNotHeldBack`.

## Attacked

The latest fix was read by an independent tester, who found nothing.
