# OPS3: a recovery hides a volume of a cell that lost nothing

**Found by** independent testing of the operator's tools on 1270936f.

**How it showed.** After `mv /current /old; mkdir /current`, with the new volume in the second cell, the first cell lost those rounds. `/current` was the old directory again. No path led to the new one, both cells were healthy, and `volumes adopt` and `drop` said "not undecided".

**Cause.** The mending only logged the clash, and both commands knew only names that an undecided forward keeps.

**Fix.** After a mending, the gateways have an alarm for every top-level entry to which its name does not lead (`gateway/hidden.go`). That includes an entry which the recovery brought back in a later cell. Both commands now decide such a name, and the loser becomes `/NAME.CELL-INODE`.

Renaming one of the two by itself was the other option. Clients may be at work in either, either may be locked, and only the operator knows which is wanted.

**Cost.** A gateway of a cell that has been mended reads the other roots once when it starts.

**Test.** `client.TestAVolumeThatARecoveryHidesHasAnAlarmAndCanBeReached`.
