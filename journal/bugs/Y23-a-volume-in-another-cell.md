# Y23: a volume came back in another cell

## How it showed

Independent testing of the trash on 5b613b91 found it. Its hard links to another volume were split in silence.

## Cause

The client chose the emptiest cell, and a link that failed became a copy.

## Fix

A volume is made in the cell of its record. A name that cannot be linked still comes back, and fails the run.

## Cost

None.

## Test

In `client/archive`, and failing without the fix: `TestAVolumeComesBackInItsCell`.

## Attacked

On rules 7 its script passes, with and without its trigger.
