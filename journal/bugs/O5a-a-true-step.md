# O5a: writes were dated by the old time after a true step of the clocks

## How it showed

The monitors' machine was suspended for a weekend. The leader took the step for a jump of the clocks and served on, so a retention that began then was short by the step once it was accepted.
By reading, the same held after a weekend switched off, if one monitor was away and the clock of another had stood still.

## Cause

Any step that a leader saw happen counted as false. And a step was suspected only if two clocks showed it.

## Fix

This is only a part.

- A leader whose kernel says that it was suspended for over a minute proposes nothing until it has read the clocks again. A step that they show then is one that it did not see, so writes are refused until it is accepted.
- A leader that has yet to find two clocks that agree also refuses writes if just one is over a day ahead. It does not if that very monitor has heard an undoubting leader within a day of its own elapsed time:
  either that clock is good, and no days have passed, or it is the bad one. So one bad clock and a lost leader stop no write.

Reads, renewals and keepalives are served throughout, and an alarm says what to do.

## Cost

Availability: with one monitor away, a machine that restarts with its clock over a day ahead stops writes, until that clock is set or the monitor returns. That is also what a weekend switched off looks like beside a clock that stood still.
A probe and a reading have one more field each. A monitor of the last release sets neither, and so is no witness. The leader reads one more clock in each burst.

## What remains

A virtual machine that is paused from outside, or a clock that is set right, shows the monitors exactly what a false step does: the time of day leaps, with or without the monotonic clock.
`TestAStepOfMoreThanADayWaitsForAnOperator` demands that files are created, at the old time, while such a step is withheld. So the monitors cannot refuse the one and serve the other.
We tried taking a leap of the monotonic clock for time that had passed. `monitor.TestAWriteAfterATrueStepOfTheClocksIsNotDatedDaysAgo` then passed, and that test failed, so the first is still expected to fail.
They cannot refuse just the writes that begin a period either, since they do not read requests. That needs a rule: a round says that its time is in doubt, and a variant then refuses whatever would date a member of a vault or apply a default retention.

Time switched off of under a day, beside a clock that stood still and an absent monitor, is not suspected either.

## Test

`monitor.TestAWriteAfterASuspensionIsNotDatedDaysAgo`, `monitor.TestAWriteThatComesAsTheMachineWakesIsNotDatedDaysAgo` and `monitor.TestTwoClocksThatDisagreeAfterAPowerCutDateNoWrite`.
`monitor.TestOneBadClockStopsNoWriteWhenTheLeaderIsLost` bounds the cost. No real machine was suspended.

## Attacked

The time off of under a day is O5b: `monitor.TestAWriteAfterANightBesideAStoppedClockIsNotDatedHoursAgo` is expected to fail, and shows a write that is dated 12 hours back.
A shorter limit would end it, and would stop writes for every clock that comes up in the wrong time zone while a monitor is away. That was not tried.

## Closed

O5a and O5b were closed by [refusing writes whenever time is in doubt](../time-in-doubt.md).
