# SH5: a hidden vault could get no path

**Found by** independent testing of the fix of [OPS3](OPS3-a-recovery-hides-another-cells-volume.md).

**How it showed.** A recovery brought back an older `/current`, which hid a newer one with a vault. A user retained a file in the older. Then `volumes adopt` and `drop` both failed with `RETAINED`.

**Cause.** One of the two must get another name, and no locked entry could move.

**Fix.** A lock protects paths, and a hidden entry has none. So under rules 9 an operator's `Rename` with `Hidden` moves any entry within the root. No executor knows of other cells, so the gateway passes the flag on only
after it has followed the name to another cell, and binds the write to that inode. The entry that the name leads to still cannot move. Otherwise an operator could make a stray in another cell, and so free any locked path.

A second name by a symlink would need no rule, but it leads through the root, and so to the other entry.

**Cost.** About 25 trusted lines. The vault gets the path `/NAME.CELL-INODE`, and not its former one.

**Tests.** `client.TestAHiddenVaultGetsAPathBesideALockedVolume`, `client.TestNoLockThatAPathLeadsToMovesAsHidden`, and the case `08-hidden.txt`.
