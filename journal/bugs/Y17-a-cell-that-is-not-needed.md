# Y17: a cell that was down stopped `trash` and `undelete` in the others' volumes

## How it showed

Independent testing of the trash on 5b613b91 found it. They gave `NO_MAJORITY`, and so did `trash drop`.

## Cause

A path's first name was looked up in the trash of every cell.

## Fix

Only the home of that name must answer. Another gets four seconds, and is then left out with a warning. If nothing is found without it, its outage is the answer. `trash drop` looks for lost records in the cell of the volume alone.

## Cost

The records of an earlier volume of that name in the silent cell wait for a later run.

## Test

In `client/archive`, and failing without the fix: `TestTheTrashOfAVolumeNeedsNoOtherCell`.

## Attacked

On rules 7 its script passes, with and without its trigger.
