# RG4: a revocation that some cells took gave `NO_MAJORITY`

Found by independent testing of the fix of G13. 5b613b91 has it too.

## How it showed

With the second cell out of reach, `cert revoke` gave `NO_MAJORITY`, and had barred the user from the first for good.

## Cause

`RevokeAll` returned the first failure as it was.

## Fix

It gathers its outcomes as the other writes to every cell do.

## Cost, and what remains

None.

## Test

`TestARevocationThatOnlySomeCellsTookIsNotCalledRefused`.
