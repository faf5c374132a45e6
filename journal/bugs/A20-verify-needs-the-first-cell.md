# A20: `verify` of any volume needed the first cell

## How it showed

It was found by independent testing of the commands on 5b613b91. It gave `NO_MAJORITY` and read nothing, even for a user.

## Cause

A run and a schedule ended if they could not read the records.

## Fix

A user's run does not ask for them. Any other goes on without them, and says at its end that the result is not kept.

## Cost

An administrator's run waits for the first cell at its beginning, at its end, and for about a fifth of the time between.

## Test

Failing without the fix: `TestVerifyReadsAVolumeWhileTheFirstCellIsDown`, in `client/archive`.

## Attacked

A schedule that was started while the first cell was down read its volume, and raised the alarm once that cell was back.
