# RK2: a recovery leads clients to a stray

**Found by** independent testing of the fixes to recovery, import and wardens.

**How it showed.** A user had made a stray in the second cell. After a recovery of the first that lost nothing, `stat` found it.

**Cause.** The fix of [TC7](TC7-a-recovery-hid-a-volume.md) gives a forward to every entry whose name is free.

**Fix.** `recover` notes in the new log that the folders show no loss, unless it was given `--accept-loss`. The leader passes that on with its leap, unless an admission came between or an earlier loss is still to be mended.
The gateways then write forwards only for entries with a voucher, which no stray has. They do not skip the mending, since that report has limits ([RK3](RK3-a-copy-outlived-a-time-under-the-last-release.md)).

**Cost.** Four fields between nodes. A leader or a gateway that lacks them does as before. If the report is wrong, an entry without a voucher gets no forward back.

**Test.** `gateway.TestARecoveryThatShowedNoLossLeadsOnlyToVouchedVolumes`, `monitor.TestALeapIsLosslessOnlyIfNoLossIsLeftToMend`, `recovery.TestOnlyALogThatIsShownToBeWholeIsCalledLossless`.

**What that left.** After `admit` or `--accept-loss` a stray still gets a forward, as `gateway.TestARecoveryThatMayHaveLostWritesLeadsToNoStray` shows. To demand a voucher there would bring TC7 back:
a file has none, and a volume gets none if the first cell dies just after its forward, which is when that is lost. The stray takes nobody's name, so this is the lesser harm.

**The second fix.** Gateways record the strays that they meet in `trusted.ledgerline.strays` of their root (`gateway/strays.go`), before they confirm the making of one and in each sweep, and leave those out of what a mending cell is told.
They record one only if the cell in which its way ends says that it has no forward to mend, or TC7 would be back. An older gateway never says so.
An entry that could never be checked is still taken for a volume, since nothing tells it from one. Only an administrator can make such a stray now ([H12](H12-a-users-stray.md)).
It costs a walk for each top-level file outside the first cell, as it is made and in each sweep. Typed calls now wait for their vouchers too.
Tests: the one above, `TestAStrayIsKnownAsOneOnceItsMakingIsConfirmed`, `TestAnEntryWhoseForwardIsYetToBeMendedIsNotTakenForAStray`.

## Attacked

The second fix was read, and no recovery was run. Giving a stray's name to its own cell showed [RR2](RR2-a-stray-was-taken-for-a-race.md).

## The third fix

A stray that no gateway could check was still taken for a volume. The list of strays is gone, and a name with no voucher is now left to an administrator ([undecided names](../undecided-names.md)).
`gateway.TestARecoveryLeadsToNoStrayThatWasNeverChecked` passes. The two tests of the list went with it.
