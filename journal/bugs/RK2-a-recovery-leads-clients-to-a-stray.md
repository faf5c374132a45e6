# RK2: a recovery leads clients to a stray

**Found by** independent testing of the fixes to recovery, import and wardens.

**How it showed.** A user had made a stray in the second cell. After a recovery of the first that lost nothing, `stat` found it.

**Cause.** The fix of [TC7](TC7-a-recovery-hid-a-volume.md) gives a forward to every entry whose name is free.

**Fix.** None. To demand a voucher would bring TC7 back: a volume gets none if the first cell dies just after its forward, which is when that is lost. To mend only after a recovery that sees a loss would trust a report that has limits.
The stray takes nobody's name, so this is the lesser harm.

**Test.** `gateway.TestARecoveredCellWritesItsLostForwardsBeforeItAnswersForAFreeName` shows it, with the name `unvouched`.
