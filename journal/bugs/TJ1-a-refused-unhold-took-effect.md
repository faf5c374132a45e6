# TJ1: a long `Unhold` gave `NO_MAJORITY`, and took effect

## Who found it

Independent testing of the clients on a9c50f9f.

## How it showed

With several cells, a lock of a file with thousands of links outlasted its caller's timeout of 5 s.

## Cause

Such a call may outlast its trip's own time. The trip took every deadline's error after that for a call that had not begun. Letting these calls go on had brought this.

## Fix

`trip.inTime` leaves `OUTCOME_UNKNOWN` as it is.

## Test

`TestAWideHoldThatOutlastsItsCallersDeadlineIsNotCalledRefused`.
