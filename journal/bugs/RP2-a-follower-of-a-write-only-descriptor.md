# RP2: a follower let a write-only descriptor undo an append

## Who found it

Independent testing of the fix of [TD1](TD1-a-follower-hid-an-append.md).

## How it showed

Once `tail -f` had read another mount's append, a write-only descriptor could overwrite that with no error.

## Cause

Any process's read counted for a descriptor that cannot read.

## Fix

Only those of the process that last opened, wrote or synced it count.

## Cost

Such a write gives `ESTALE` until an `fsync` or a lock, as it does with no follower.

## What remains

Every read still counts if the thread that did so has ended, or the mount cannot see it.

## Test

`TestOnlyItsOwnProgramsReadCountsForADescriptorThatOnlyWrites`. It fails without the fix.
