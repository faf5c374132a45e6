# SB3: deposits fail the walks beside them

## Who found it

Independent testing of the fix of RM3.

## How it showed

Beside four loops of `put` and `rm -r`, 3 to 4% of the runs of `du` exited 1.

## Cause

If `put` renames its partial file during a walk's last return, that counts as an old entry which still moves.

## Fix

None was tried. The walk could go on while a return finds such entries, as it does for its census.

## Test

The known script `SB3-deposits-fail-the-walks-beside-them`.
