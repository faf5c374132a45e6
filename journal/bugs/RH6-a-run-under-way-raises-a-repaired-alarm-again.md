# RH6: a run under way raised an alarm for a repaired file

## How it showed

It was found by independent testing of the fixes to `verify`. A paced run read a damaged file behind a large one, and noted it after it had been repaired. The alarm lasted until that run's end.

## Cause

Findings are noted in the order of the walk, and were checked again only at the end.

## Fix

A run also checks them soon after it has noted them, beside the walk.

## Cost

A long run reads a bad file three times.

## Test

Failing without the fix: `TestARunDoesNotKeepUpAnAlarmThatWasRepairedBeforeItWasNoted`, in `client/archive`.
