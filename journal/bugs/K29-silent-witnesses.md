# K29: a stale log was served when its witnesses stayed away

## How it showed

By reading. With two monitors' disks rolled back, the leader compared its log with the executors' rounds, and went on after one second
or ten, whoever was still silent. If those held the lost rounds, clients got stale answers.

## Cause

The wait had an end so that a liar and one dead machine could not stop the cell. But it also ended for silences that those two do not explain.

## Fix

The wait ends by itself only if all who have not confirmed the log are of one variant, or on one machine other than the leader's. Otherwise
the leader refuses requests and names them, until they answer or an operator runs `ledgerline admit`. `admit_after` does not end this wait.

## Cost

Availability. After most monitors have restarted without their wardens' word, a cell with more executors down than that waits for them or for an
operator. On one machine, that is two executors of different variants. A monitor goes by the layout with which it started.

## What remains

- Two disks rolled back, with every witness lying or on the one machine that is away. To the leader that is the same, message for message, as a power cut
  after which one machine does not boot, through which the cell has promised to serve.
- A machine whose memory is rolled back with its disk deceives its warden, and counts as one that has forgotten nothing.

## Test

`monitor.TestALeaderWaitsForSilentWitnessesUntilAnOperatorsWord`, and two rows of `logcheck.TestHowLongALeaderWaits`.

## Attacked

**The fix asked for the operator's word twice.** On one machine, after a power cut with a monitor and executors of two variants away, `admit` let the monitors elect a leader, which then
waited for another `admit`. The first word says more than the second, so it now holds until a log has been checked (`monitor.TestOneAdmissionIsEnoughForAbsentMonitorsAndExecutors`,
`monitor.TestAnAdmissionAlsoCountsForAMonitorThatDidNotNeedIt`). `admit_after` still does not count.

The first case that remains has a test with the build tag `known`, `sim.TestTwoRolledBackMachinesGiveNoStaleAnswerWhileTheThirdIsAway`. Two machines go back to a moment at which the third was demoted,
and the third is away. They hold the very bytes of a power cut at that moment, after which the cell must serve with no operator, so no rule can refuse the one and serve the other ([the argument, and an attempt](K29-what-a-power-cut-looks-like.md)).
A machine whose memory goes back too is the same case.
An executor that forgot a contradiction was [K29b](K29b-a-forgotten-contradiction.md).

A third reader read the later change: a word that an executor had refuted still ended the wait once that executor lost its disk. That is mended (`logcheck.TestAnAdmissionThatWasRefutedEndsNoWait`). By reading, an `admit` that every monitor refuses, since none waits, still counts for the next leader's check.
That was [K29a](K29a-a-refused-admission.md).
