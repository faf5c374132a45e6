# RP3: a slower tail -f ended a faster one

## Who found it

Independent testing of the fixes to the mount's followers.

## How it showed

After another mount rewrote a log, one `tail -f` ended with `ESTALE`, since another polled only every 5 s.

## Cause

Only polls after the rewrite made a reader a waiter.

## Fix

Earlier polls count too, if the reader is still at the end and has not mapped the file.

## Cost

A look in `/proc` for each such reader.

## What remains

A reader that is idle and does not poll still ends a waiter after 5 s. Linux has one set of pages for both, so one of them must be refused.

## Test

`TestAWaiterThatPollsSeldomHoldsNoOtherBack` in `internal/tools/mount`, seen to fail without the fix.

## Attacked

An idle reader still ends `tail -f`, as the script in `test/known` now shows.
