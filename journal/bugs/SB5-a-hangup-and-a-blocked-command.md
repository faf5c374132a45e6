# SB5: no hangup ended a blocked command

## Who found it

Independent testing of the fix of `SIGHUP`.

## How it showed

`fsck` of a FIFO outlived three hangups.

## Cause

The signal was caught for good.

## Fix

It is caught for only a second after the first, which is enough for the two that a lost terminal sends.

## Test

`TestRepeatedHangupsEndABlockedCommand`.
