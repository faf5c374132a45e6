# A `store set` that failed at its last write left the store closed

## Who found it

A reading of the fixes after 0.5.0, and then a script on a9c50f9f.

## How it showed

The root's quota had room for the closing, and none for the new address. The command failed, and `get` then said that the store was being replaced.

## Cause

Only a failure of the checks undid the closing.

## Fix

A failure of the last step undoes it too, unless a cell names the new store already. Then the command must be run again, as after a kill.

## Cost

None.

## Test

`blob.TestAnAssignThatFailsAtItsLastWriteReopensTheFormerStore`, which fails without the fix.
