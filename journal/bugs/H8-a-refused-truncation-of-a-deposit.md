# H8: a refused truncation kept a deposit from settling

## Who found it

Independent testing on 5b613b91.

## How it showed

After `fsync`, an `ftruncate` that gave `EFBIG` and a `close` that succeeded, the file never settled.

## Cause

The mount abandons a deposit at any attempt to change it, and the `close` had nothing to save.

## Fix

A `close` or an `fsync` then saves the same contents again, or fails (`finishDeposit`).

The mount still takes a file with no digest for unfilled, as H9 says. Rules 7 keep a file that was closed whole from being abandoned that way.

## Cost

One more save, which also dates the file.

## What remains

A depositor whose `close` fails still leaves the file unlocked, so that she can repeat it. Under rules 6, so does a later writer's failure on an empty deposit.

## Test

`TestADepositThatIsClosedAfterARefusedChangeSettles`, which fails without the fix. `TestAnEmptyDepositSettlesThoughALaterWriterFails` covers rules 7.

## Attacked

A `fallocate` that failed for lack of room had half a deposit locked: [RP1](RP1-a-deposit-that-found-no-room.md).
