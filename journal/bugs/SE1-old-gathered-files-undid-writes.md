# SE1: a recovery from old gathered files undid confirmed writes

**Found by** independent testing of the fix of [MON8](MON8-a-liar-stops-a-recovered-cell.md), which caused it.

**How it showed.** A recovery was prepared and given up, and three machines of four confirmed more writes. Later `recover` was given the same files, and said that nothing may be lost. The fourth machine's executors took the seats, and denied those writes. Release 0.7.0 called that log stale, and refused.

**Cause.** Every head from before a recovery counted as given up by it, whether its report had named those rounds or not.

**Fix.** The log says how far each executor had got when it was gathered, and `recover install` refuses a machine on which one has gone further.
A recovery that was to lose nothing has given nothing up, so two variants refute it again until it has made a round of its own.

**Cost.** Wardens that were started between the steps may make it necessary to gather again. A log that 0.7.0 made has only the second guard, and none with `--accept-loss`.

**Tests.** `recovery.TestALogIsNotInstalledWhereTheCellHasGoneOnSinceItWasGathered` and `monitor.TestTwoVariantsRefuteARecoveryThatWasToLoseNothing`.
