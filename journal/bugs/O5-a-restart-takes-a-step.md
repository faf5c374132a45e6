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

A cell that was off for more than a day comes back with an alarm. It serves reads and keepalives, and refuses other writes until an operator accepts
the clocks. A round and the state have one new field, `clock_jump`. A monitor of the last release ignores it, and refuses nothing.

## Test

`clock.TestNoRestartTakesAStepOfMoreThanADay` and `monitor.TestANewLeaderTakesNoLongStepThoughEveryMonitorHasRestarted`. They replace the two tests that demanded the allowance.

## Attacked

**The fix brought a new way to end retention early.** A cell that was off for a weekend took writes at Friday's time. A deposit in a vault, or a default
retention, was then short by the step once an operator accepted it. Only the executors know which writes begin a retention, so the leader now refuses all but
renewals and keepalives, with an alarm of its own, while it finds a step that no leader saw happen. A step that a leader did see is a jump of the clocks
and not time that passed. The rounds record its size, and the cell serves through it as before, also after a restart.

The tests are those of `monitor/clocks_test.go`, `clock.TestOnlyClocksThatAgreeEndTheDoubtAboutTimeSwitchedOff` and `TestACellThatWasOffForDaysDatesNothingByItsOldTime`.

A true step under a running leader, and two clocks that disagree after time switched off, are in [O5a](O5a-a-true-step.md).
