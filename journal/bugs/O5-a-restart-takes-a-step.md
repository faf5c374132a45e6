# O5: a restart took a step of the clock that was being withheld

## How it showed

The clocks jumped by 20 days, and the alarm was raised. The monitors were killed and came back within a second. The cell took the step,
and a file under compliance for 10 days was removed.

## Cause

A leader allowed a step of 30 days whenever no monitor that answered it had seen the cell serve, taking that to mean that the cell had been off.

## Fix

The allowance is gone. A step of more than a day waits for `ledgerline accept-clocks` after any restart. Recording the withheld step in the
log would not have been enough: a wrong clock most often comes with a reboot, before any round could record it, and only an operator can tell
that from time spent switched off.

## Cost

A cell that was off for more than a day comes back with an alarm. It serves, but at its old time, until an operator accepts the clocks. What is
retained for a period in between is dated by the old time, and so its period is short by the step. Both were so before only after 30 days. No format or protocol changed.

## Test

`clock.TestNoRestartTakesAStepOfMoreThanADay` and `monitor.TestANewLeaderTakesNoLongStepThoughEveryMonitorHasRestarted`. They replace the two tests that demanded the allowance.
