# A3: an alarm ended though nothing found the file intact

## How it showed

It was found by independent testing of the commands on 5b613b91. A second run of the same path wiped the findings of one beside it, or of one that had been stopped.

## Cause

Findings belonged to runs, and each run wrote its own copy of the record back.

## Fix

Findings are in [the set of bad files](../verify-findings.md). A record is read again for each change.

## Cost

A new attribute of the root. A file is read once more before its alarm ends.

## Test

Failing without the fix: `TestARunUnderWayWipesNothingThatAnotherHasFound` and `TestTheFindingOfAStoppedRunLastsUntilItsFileIsChecked`, in `client/archive`.

## Attacked

Six clients lost, verified and repaired files side by side, through 11 kills and pauses of nodes. All 327 readings of `--history` named just the right files. Many bad files and an upgrade showed RH1 and RH5.
