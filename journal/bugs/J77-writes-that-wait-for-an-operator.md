# J77: writes waited for an operator after a restart

## Who found it

An independent reading of 5b613b91.

## How it showed

With one monitor away, another restarted with its clock an hour ahead, and writes were refused.

## Cause

A restart cleared the reckoning by which that monitor knew its clock to be wrong.

## Fix

The reckoning lasts as long as the machine's boot ([J39](J39-steps-that-add-up.md)).

## What is left

Two refusals stay, and are promised. If that machine has rebooted, the two monitors read just what they would after an hour in which the other's clock stood still ([O5a](O5a-a-true-step.md)).
And over a day switched off looks like clocks that jumped ([O5](O5-a-restart-takes-a-step.md)). Either guess could end a retention early.

## Test

`monitor.TestAMonitorThatRestartsWithItsClockAheadStopsNoWriteWhileAnotherIsAway`. `TestTwoClocksThatDisagreeAfterAPowerCutDateNoWrite` and `TestACellThatWasOffForDaysTakesNoWriteUntilItsClocksAreAccepted` demand the refusals.

## Attacked

A second tester read the change for a reckoning that is stale because its monitor missed an `accept-clocks`. One such monitor is outvoted. That was not tried on the real programs.
