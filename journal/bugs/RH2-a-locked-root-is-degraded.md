# RH2: a locked root makes a sound cell degraded

## How it showed

It was found by independent testing of the fixes to `verify`. A hold on `/` made a cell that was never verified `DEGRADED`, with words about damaged or missing files. A retention that cannot be lifted does so until it ends.

## Cause

The alarm stands in for findings that cannot be kept on a locked root (J29).

## Fix

It is not fixed. The alarm only no longer reads like that for bad files. It stays because without it `status` says healthy while damage has been found, which is worse. [A change of the rules](../verify-findings.md#the-rule-that-is-still-needed) ends both.

## Cost

Whoever waits for `status` to say healthy waits as long as the lock lasts.

## Test

None.
