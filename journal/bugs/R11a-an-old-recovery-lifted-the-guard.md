# R11a: an old recovery lifted the guard of `deploy`

**How it showed.** With an old `CELL.recovered` in the folder and the administrator's certificate elsewhere, `deploy` gave two monitors of a serving cell new hosts at once.

**Cause.** Any failure to get the status was taken to mean that the cell was stopped.

**Fix.** Without a status, the cell counts as stopped only if none of its gateways accepts a connection, which takes no certificate. A cell that is out of reach looks the same, so the file also counts only for a day.

**Cost.** Whoever replaces most machines later than that must repeat step 3 of the recovery. On the day of a recovery, a serving cell that the administrator cannot reach at all is still let through.

**Test.** `TestAnOldRecoveryAndAMissingCertificateLiftNoGuard` and `TestOnlyAFreshRecoveryLiftsTheGuardOfACellThatIsNotReached`.
