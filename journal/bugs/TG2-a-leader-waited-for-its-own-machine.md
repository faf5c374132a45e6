# TG1, TG2: a leader waited for executors that could not start

## How it showed

Independent testing of the core on a8b21141 found both. After a restart one machine's executors could not start on their disk. If that machine's monitor was elected, nothing was answered (TG2). Nor was it with four monitors, of which another was away (TG1).

## Cause

The check of the log excuses one dead machine, but never the leader's own. With one of four monitors away, the two that had not restarted were too few to spare the check.

## Fix

After 10 s the leader's machine counts as the dead one for those executors that its warden cannot keep running. Any other leader would have gone on without them.
TG1 ended with [J78](J78-a-silent-liar-after-a-reboot.md), by which two proven electors of four suffice.

## Cost

If most monitors' machines have restarted, one machine that is away and another with a spoilt disk still need `admit`.

## Test

`TestALeaderDoesWithoutItsOwnMachinesExecutorsOnlyIfTheyCannotStart` in `internal/core/monitor/logcheck`.

## Attacked

A cell on one machine has no other leader, and there the fix lost a confirmed write after a rollback. That is [mended](RY1-one-machine-passed-a-stale-log.md).
By reading, an executor that has exited once counts as failing although its next process runs. That matters only if it then stays silent for 10 s, and was not tried.
