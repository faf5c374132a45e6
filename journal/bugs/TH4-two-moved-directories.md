# TH4: a call that met two moved directories gave `ESTALE`

## Who found it

Independent testing of the clients and connectors, on a8b21141 or later.

## How it showed

Another mount had moved two directories. A rename of one over the other always failed, and a `stat` through both did beside other renames.

## Cause

Linux cannot move a directory in its tree during a rename, and walks a path only once more. The mount held that walk up for the one move on which the first had failed.

## Fix

It then reads the cell's list of moves, and shows Linux every directory that it may have misplaced, the latest first.

## Cost

Such a call waits for one walk for each moved directory that the mount knows. It begins none after 5 s.

## What remains

Rules 5 have no list of moves. More moves than can be shown in 5 s may still fail the call.

## Test

`TestARenameMeetsTwoDirectoriesThatAnotherMountHasMoved`. It fails without the fix.

## Attacked

On a busy machine the rename took 3 s after 300 later moves, and gave `ESTALE` after 1,500. That is [RW7](RW7-thousands-of-moves.md).
