# TC7: a recovery of one cell hid another's volume

**Found by** independent testing of the operator's tools on 5b613b91.

**How it showed.** A recovery lost the forward of a renamed volume. Its files were `NOT_FOUND` under both names, and a user took the name.

**Cause.** Only an import wrote missing forwards.

**Fix.** After each leap that may follow a loss, the cell's gateways list the other roots, and write a forward for each entry whose name is free here. An entry with a voucher comes first.
They then note that in the list of revocations, which a locked root cannot refuse. Until then `up` is not ready, and they refuse what could meet or make a top-level name that their root lacks.

**Cost.** One field in the state and the view, and one protocol between cells, which gateways of 0.5.0 lack. While another cell is down, the recovered one also refuses paths with `..`, and new names by a longer path without `Direct`. A stray with a free name becomes a volume, as in an import.

**Test.** `gateway.TestARecoveredCellWritesItsLostForwardsBeforeItAnswersForAFreeName`.

**What remains.** If the lost rounds had also freed the name, the entry that comes back keeps it. The gateway logs that, and `fsck` names both. A vault's reservation that was lost must be made again.

## Attacked

On real programs: names with odd bytes, a forward to no cell, a held root, and a second cell that stays down did no harm. A full quota stalled the mending ([RK1](RK1-a-full-root-stalled-the-mending.md)), and a stray gets a forward even if nothing was lost ([RK2](RK2-a-recovery-leads-clients-to-a-stray.md)).
