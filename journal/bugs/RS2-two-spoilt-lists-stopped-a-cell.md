# RS2: two spoilt lists of a resync stopped a restarted cell

## How it showed

Seed 387 of the simulator's ruses spoilt the file `resync` of two executors, of two variants, while both were being rebuilt and most monitors restarted. No seat voted again.

## Cause

Neither executor could start, so the leader waited for their word on its log, and rebuilt nobody meanwhile.

## Fix

An executor whose `standing` says that it is being rebuilt begins again if its list is spoilt.

## Cost

Other damage to the stores of two variants, with a restart of most monitors, still needs `admit` if one dead machine and a liar cannot explain their silence.

## Test

`TestAResyncWhoseListIsSpoiltBeginsAgain` in `internal/core/checkpoint`.
