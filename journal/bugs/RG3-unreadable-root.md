# RG3: with a root of mode 711, a first cell that was down stopped the others' volumes

Found by independent testing of the fix of G4, which brought it.

## How it showed

With the first cell cut off, a user's new client got `NO_MAJORITY` for a file in the second. 5b613b91 found it.

## Cause

Every volume now needs a voucher, and reading the vouchers took the right to read the root.

## Fix

The client names the voucher that it seeks, and the gateway tells whoever may search the root whether it is there (`intake/vouchquery.go`).
To show everybody the list was rejected: its hashes would give away short names that the root's mode hides.

## Cost, and what remains

One more read within the cell. An older gateway ignores the name, and gives the list or refuses as before.

## Test

`TestAUserWhoMayNotReadTheRootFindsAVolumeWithoutTheFirstCell`.
