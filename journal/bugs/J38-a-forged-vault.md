# J38: clients could be led to a forged vault

Found by a reading of the documents and the code.

## How it showed

The manual had an operator run `vault reserve` after adding a cell, or after making a vault by gRPC. Tried without that, a user could neither take the vault's forward nor make its name in another cell.
But an administrator's gRPC program could make `/deeds` in the second cell, which is a stray, and make that a vault. The name was still free for anybody in the first, where clients look.

## Cause

`MakeVault` was not checked against the name's home.

## Fix

Gateways refuse it beneath a stray (`gateway/topnames.go`). Users make no strays ([H12](H12-a-users-stray.md)), and nobody takes a forward that counts ([TE7](TE7-moved-forward.md)), so `vault reserve` is no longer a duty.

## Cost

Outside the first cell, a read for each directory above a new vault. A vault that is already in a stray stays there, and `fsck` names the stray.

## Test

`TestNoVaultIsMadeBeneathAStray`. `TestNoUserTakesTheNameOfAVaultThatIsNotReserved` passes without the fix too.

## Attacked

On real cells a vault in a stray was refused. One in a genuine volume was made while the first cell was paused.
