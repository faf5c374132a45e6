# RF4: `up` advised `begin` for an imported cell

Found by independent testing of [the permits](../permits-to-begin.md).

## How it showed

An imported cell lost its data. `up` said that after `ledgerline begin` it would begin again, empty. It began, and refused every request: "no two variants agree on round 1".

## Cause

An imported cell starts from its executors' seeds, which were lost too.

## Fix

`up` refuses an imported cell that has no data, with or without a permit, and says to import again.

## Cost

None.

## Test

`warden.TestNoPermitStartsAnImportedCellWithoutItsData`.
