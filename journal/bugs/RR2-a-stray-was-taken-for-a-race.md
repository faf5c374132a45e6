# RR2: a stray made a sound cluster say `NO_MAJORITY`

Found by independent testing of the fixes to several cells.

## How it showed

The second cell had a stray `/films`. `mkdir --cell cell-1 /films`, and `mv` of a volume there to that name, tried for 4 s and then said that the cell could not vote.

## Cause

The client took any entry in a name's next home for another client's, who had just moved the name there. So it looked again, without end.

## Fix

If the old home has no forward, and its root has not changed since before the entry was read, that is a stray (`client/volume.go`). The name is then treated as one that a vault has reserved there.

## Cost

Up to two more reads for the loser of such a race.

## Test

`TestANameIsRefusedInTheCellOfItsStray`.
