# J53: a monitor that lagged took a revoked administrator's word

## Who found it

An independent reading of 5b613b91.

## How it showed

A monitor was away during a revocation. After a power cut it obeyed that administrator's `admit`, though the monitor beside it held the revocation.

## Cause

Each monitor went by its own log.

## Fix

A monitor without a leader already asks its peers where they stand. The answer now brings their revocations, once, and an admission is judged by those too.

## Cost

Two fields, which older monitors ignore.

## What is left

If no monitor within reach holds the revocation, none can heed it.

## Test

`monitor.TestAMonitorThatMissedARevocationTakesNoAdmissionFromItsBearer`.

## Attacked

A second tester read the change and found nothing. It was not tried on the real programs.
