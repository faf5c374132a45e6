# B4: an export across a recovery mixed two histories

**Found by** independent testing of backups on 5b613b91.

**How it showed.** The export exited with 0, and replaced a good backup with one that `import` refused.

**Cause.** It asked for checkpoints by number, and a recovery uses those again.

**Fix.** A gateway stamps each piece with the era and the time of a view in which its checkpoint was certified. At the end the copy demands that the cell's eras still cover every stamp. An election passes that. A recovery forgets all eras, and an admission that lost rounds ends one too soon. `fsck` and `switch-rules` take the same copy. Hashes of certificates would have done too, but gateways see none, and a liar's would need a vote.

**Cost.** An export fails across any recovery, even one that lost nothing. Each range waits for one more view, which was not measured. Two replies have a new field.

**Test.** `backup.TestACopyAcrossARecoveryFails` and `client.TestPiecesBelongOnlyToAHistoryThatHasTheirRounds`.

**What remains.** Gateways of 0.5.0 stamp nothing. Through them a recovery is still noticed, and a false admission is not.

## Attacked

Exports ran across a killed leader, a paused one and a kill of the whole cell, and between this release and each of the two before, both ways. None was refused.
