# J23: nothing outwaited a lost cache lease

**Found by** an independent reading of the manual, the journal and the code of 5b613b91.

**How it showed.** Only in a test of the monitors: a recovered cell made rounds less than 400 ms after its start.

**Cause.** A holder's cache stayed right only because a recovery usually takes longer than its lease.

**Fix.** No monitor leaps until it has run for longer than a cache lease can last. An admission already follows a second without a leader.

**Cost.** At most 400 ms at the start after a recovery or an import.

**Test.** `monitor.TestARecoveredCellMakesNoRoundWhileALostCacheLeaseCanLast`.

## Attacked

Only by reading. Nothing was found.
