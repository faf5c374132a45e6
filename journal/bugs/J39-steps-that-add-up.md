# J39: steps of under a day added up without bound

## Who found it

An independent reading of 5b613b91.

## How it showed

Three steps of ten hours put a cell 30 hours ahead, with no operator.

## Cause

The bound was on each step, and nothing remembered the last.

## Fix

Each monitor sums what its confirmations have gained on its own monotonic clock. A step that takes most monitors' sums past a day waits for `accept-clocks`, which clears them.
A monitor whose sum strays by a minute takes the leader's median, so faults of one clock after another do not add up.

The sum and the reckoning are kept in the monitor's file `reckoning`, with the kernel's name for the boot. So a step counts even if the cell is stopped for it.
On the real programs, a step of 20 hours was followed, and a second, made while all three monitors were down, was withheld.

## What was rejected

Counting every gap between rounds would call for an operator on the second morning of a cell that is off at night. Summing the steps at the leader adds up the noise of its readings.

## Cost

One field in a probe and one in a reading, which older monitors ignore, and one small write for each boot.
Pauses of a cell's virtual machines that their kernels do not count add up too, and call for an operator once they come to a day.

## What is left

Two wrong clocks can still end a retention up to a day early, in all. A smaller bound would stop writes after every pause of a cell's virtual machines, which looks the same.
A step during a reboot of most monitors' machines, or one that moves their monotonic clocks too, looks like time that passed, and is bounded only singly.
That is listed as a limit of the design. `monitor.TestStepsDuringRebootsAddUpToADayAtMost` is expected to fail: three such steps put the cell 30 hours ahead.

## Test

`monitor.TestStepsAheadAddUpToADayAtMost`. `TestNightsSwitchedOffAreNoSteps` and `TestClocksThatMissTimeInTurnAreNoSteps` guard against false alarms.

## Attacked

A second tester stepped three clocks by different amounts. The step was withheld, but `accept-clocks MONITOR` did not clear the sums ([RQ2](RQ2-a-named-clock.md)).
Rolling upgrades from 0.4.0 and 0.5.0 under writes refused none.
