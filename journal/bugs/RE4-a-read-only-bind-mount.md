# RE4: a read-only bind mount made appends conflict

## Who found it

Independent testing of the fixes to the mount, on 4aa21e20. Its script passes on 5b613b91.

## How it showed

A process that also had its log open through a read-only bind mount lost an append with `ESTALE`, beside another mount's append.

## Cause

The mount tried to lock the inode through that descriptor, failed, and took the next append for the rest of a write that it had cut.

## Fix

It then tries through its own root.

## Cost

None.

## Test

`TestAReadOnlyBindMountMakesNoAppendConflict` in `internal/tools/mount`. It fails without the fix.
