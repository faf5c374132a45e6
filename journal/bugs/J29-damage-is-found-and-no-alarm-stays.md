# J29: `verify` found damage, and `status` stayed healthy

## How it showed

It was found by independent testing of the commands on 5b613b91. A hold on the root kept the alarm from being raised, and a 33rd path dropped one.

## Cause

Findings were in records that give way to others, on an inode that can be locked.

## Fix

Findings are in [the set of bad files](../verify-findings.md), which drops none. A locked root is itself an alarm, and a run that cannot raise or end an alarm fails. A schedule keeps its findings once it can. Those of a run by hand under the hold are only in its output.

## Cost

A cell whose root is locked shows as degraded to an administrator for as long as the lock lasts.

## Test

Failing without the fix: `TestNoAlarmGivesWayToAFurtherPath` and `TestABadFileWhosePathFoundNoRoomKeepsItsAlarmWhenMoved`, in `client/archive`, and `TestFindingsThatCannotBeKeptFailTheRunAndRaiseAnAlarm`, in `cmd/ledgerline`.

## Attacked

The case of the hold is open. Its script had passed only because the alarm for a locked root had the words "damaged or missing" (RH2). The damage is in no history, and there is no alarm once the hold is lifted.
