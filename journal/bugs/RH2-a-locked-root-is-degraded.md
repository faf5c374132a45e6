# RH2, RH3: a locked root made a sound cell degraded, and `verify` forgot what it found there

## How it showed

Independent testing of the fixes to `verify` found both. A hold on `/` made a cell that was never verified `DEGRADED` (RH2). Damage that was found meanwhile left no alarm once the hold was lifted (RH3).

## Cause

`verify` keeps its findings in attributes of the root, which a lock froze. An alarm stood in for them (J29).

## Fix

[Rules 7](../rules-7.md) let an operator change those attributes on a locked root. Only a cell of older rules still has the alarm.

## Cost

A lock on the root no longer covers the names that begin with `trusted.ledgerline.`.

## Test

`TestVerifyKeepsItsFindingsUnderAHoldOnTheRoot` and `spec/cases/12-trusted.txt`.

## Attacked

The change was read, and its script passed with and without the trigger.
