# RL7: a vault locked a deposit whose write had failed

## Who found it

Independent testing of the fixes to the mount's names, rights and `syncfs`.

## How it showed

On a mount that hears no `syncfs`, a write got `ENOSPC` and the writer gave up. The quota was raised before the close, which saved the part for good.

## Cause

Only a write that the draft refused broke a deposit off, and not one whose save failed.

## Fix

Both do.

## Cost

None.

## Test

`TestADepositWhoseWriteWasNotSavedStaysUnlocked`.
