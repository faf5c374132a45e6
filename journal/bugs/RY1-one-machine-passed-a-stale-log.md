# RY1: a cell on one machine passed a stale log without its seats

**Found** by independent testing of [TG2's fix](TG2-a-leader-waited-for-its-own-machine.md) on 1fc5136b. No release has it.

**How it showed.** A cell of `up` restarted with its monitors' folders rolled back. The three seats' folders were read-only, and the standbys lacked the last write.
After 10 s standbys took all three seats, and the confirmed write was `NOT_FOUND`. Release 0.5.0 waits.

**Cause.** The leader's own machine could count as the one dead machine. If it is the only one, that excuses any number of executors.

**Fix.** It counts as dead only if most monitors are elsewhere, so that the cell is one that serves without it.

**Cost.** As in 0.5.0, a cell on one machine needs `admit` after a restart if executors of two variants cannot start.

**Test.** `logcheck.TestACellOnOneMachineWaitsForTwoVariantsThatCannotStart` fails without the fix.
