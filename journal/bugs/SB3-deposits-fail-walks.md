# SB3: deposits fail the walks beside them

## Who found it

Independent testing of the fix of RM3.

## How it showed

Beside four loops of `put` and `rm -r`, 3 to 4% of the runs of `du` exited 1.

## Cause

If `put` renames its partial file during a walk's last return, that counts as an old entry which still moves.

## Fix

A walk no longer fails for what its last return finds. It goes on until [the arrivals](../going-back.md#the-arrivals) show that it has missed nothing.

## Test

`walk.TestWritersWhoMoveNothingOlderFailNoWalk`, of whose 48 seeds six failed before. It replaces a script that ran `du` beside the four loops for 25 s.
On a real cell that had no failure in 203 walks, and one in 130 with the former program.
