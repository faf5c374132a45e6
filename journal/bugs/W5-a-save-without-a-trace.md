# W5. A clone's saves left no trace, and `collect` removed its files

Found by independent testing of buckets and the environment on 5b613b91.

## How it showed

A clone behind [W3](W3-a-proxy-variable.md)'s proxy confirmed a save. The original's `collect` then removed an older blob that the clone needed.

## Cause

A save that heard no era took the last one, or none, and was confirmed. A clone shares the last one with its original.

## Fix

There is no such fallback. `Put` fails without an era, and `Confirm` gives `OUTCOME_UNKNOWN`. Every release that can still run has eras, so the case of a cell without them is gone.

## Cost

A save fails if no gateway tells the era for 30 s.

## Test

`blob.TestNoSaveIsConfirmedWithoutItsEra`, which uses no proxy.

## Attacked

Independent testing reran its script, with and without the trigger. While leaders and gateways were killed and paused, none of 1,051 saves failed, and `collect` took none of their traces for a stranger's.
