# MON8: a liar stops a recovered cell

**Found by** independent testing of the monitors on 1270936f.

**How it showed.** A machine missed a recovery that lost rounds, and returned with an executor that held them. A liar claimed more rounds too. The leader called its log stale, and refused everything.

**Cause.** Two variants' claims refute a log. The honest claim was about rounds that the recovery had given up.

**Fix.** A head from before the recovery makes no claim. A signed head names its log already. A standby knows its round only from a certificate, so it now dates its head by that certificate.
Requiring the two claims to be equal would not do: a liar may have held the same rounds.

**Cost.** Two honest variants with such rounds no longer stop the recovered cell, unless it [was to lose nothing](SE1-old-gathered-files-undid-writes.md) and has yet to serve. Their wardens still keep a store whose checkpoint the log lacks.
A certificate is dated by the clocks. If the recovering machine's clock was ahead, standbys cannot refute the new log until that time has come, though seats can.

**Test.** `monitor.TestALiarCannotSecondARoundThatARecoveryGaveUp`.
