# TE5: a `Close` kept another cell's lease

Found by independent testing of clients and several cells on 1bceb6ac.

## How it showed

The `Close` succeeded, and the lease that it named went on renewing itself.

## Cause

The client dropped a lease of another cell from the request. It did so for a `Close` with `AndSet` too, which thus lost its fence.

## Fix

A plain `Close` is followed by a `Release` in the lease's cell. One with `AndSet` gets `CROSS_VOLUME`, like every fenced write.

## Cost, and what remains

If the lease's cell is down, the answer is `OUTCOME_UNKNOWN`, and the lease expires.

## Test

`TestACloseGivesUpALeaseOfAnotherCell`.

## Attacked

The change was read, and the case was run again with and without its trigger.
