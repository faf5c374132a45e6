# A27: a repair did not end the alarm of a run under way

## How it showed

It was found by independent testing of the commands on 5b613b91. `status` called a repaired file damaged until the next period.

## Cause

The run under way wrote back its own copy of its findings.

## Fix

A run adds each finding to [the set of bad files](../verify-findings.md) once. Each is checked again at the end, since a repair may have come before it was added. Sparing those that were added within 100 ms was tried, and the test's repair was quicker than that.

## Cost

A bad file is read twice.

## Test

Failing without the fix: `TestARepairEndsTheAlarmOfARunUnderWay`, in `client/archive`.

## Attacked

A repair between a run's reading and its noting of a file showed RH6.
