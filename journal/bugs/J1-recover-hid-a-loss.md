# J1, J5: `recover` said that nothing was lost, and lost a write

**Found by** a reading of the project's own manual and journal on 5b613b91, and then shown by a script.

**How it showed.** The monitors lost their logs, two seats' folders were put back by a second, and the third seat had lagged. `recover` asked for no consent.

**Cause.** It had only those folders to go by, and old ones look like the last.

**Fix.** Each gateway keeps a [high-water mark](../high-water-marks.md) of the writes that it confirmed. `recover` says "Nothing" only if every gateway's is there and within the new log. If one is beyond it, the report says that writes are lost, and through which round.

**Cost.** `--accept-loss` is now also needed if a gateway's machine has booted since the cell served, was not gathered, or last ran 0.5.0.

**Test.** `recovery.TestFoldersThatAgreeProveNothingWithoutTheGateways`, `TestRecoverAsksBeforeItBelievesOldCopiesOfAllFolders` and `TestARecoveryThatSeesNoLossStillSparesTheContentsOfLostWrites`.

**What remains.** J5 has no fix in a recovery. With the monitors' logs and all three seats' folders gone, all six copies of the last writes are gone. To confirm a write only once standbys hold its checkpoint would add over a quarter of a second to each, and only move the limit to nine folders. The report now states that loss as a fact, where the gateways' marks are left.

## Attacked

A mark that is begun anew ([RD1](RD1-a-mark-began-at-round-0.md)) and an original that comes back ([RD3](RD3-an-original-keeps-its-mark.md)) still hid a loss. A plain recovery needed no consent after a kill under load, or after an upgrade.
