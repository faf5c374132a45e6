# TA1: a clock that stepped back cut retention short

## Who found it

Independent testing of the promises on 5b613b91.

## How it showed

The time of day went back by two days. The cell's time stood still with no alarm, so a deposit was dated 80 s back. Once the clock was right, its compliance retention of 70 s was over.

## Cause

Wall time never passed the highest clock, and a clock that was behind counted as bearing it out, and as confirming the reckonings.

## Fix

- Wall time runs on with lease time past every clock, and an alarm says so. Within a minute of the highest it loses one part in 2,000, so that it cannot creep ahead.
- A confirmation needs one clock that is level with wall time. So the monitors' reckonings go on from before the step.
- Writes are refused if most reckonings are a minute ahead, as after a stop that the step hid, or if there are none and every clock is a minute behind, as after a reboot.
- `accept-clocks` says that the clocks are right and the cell is ahead. It sets the reckonings back, and wall time then waits for them, whoever leads.

## What was rejected

Standing still and refusing writes is as safe, but makes every step back an outage. Moving wall time up to the reckonings would refuse less, but a mistake could not be undone.

## Cost

A cell that followed fast clocks no longer waits for them by itself when they are set right. It has an alarm until `accept-clocks`, and refuses writes if its machines reboot first.

## What is left

Clocks that lose no more than the time switched off, during a reboot of every machine, cannot be noticed.

## Test

`monitor.TestTimeRunsOnWithAnAlarmWhenClocksAreSetBack`, `TestSmallStepsBackDoNotAddUp`, `TestClocksThatComeBackBehindTheCellDateNoWrite` and `TestAStepBackHidesNoTimeInWhichTheCellWasStopped`.
`clock.TestWallTimeRunsOnPastClocksThatWereSetBack` replaces the test that demanded the standstill.

## Attacked

A second tester stepped the monitors' clocks on the real programs, and named one in a cell that was ahead. The cell ran on regardless ([RQ2](RQ2-a-named-clock.md)).
The changed test is as strict as the old one, which demanded the very standstill that backdated retentions.
