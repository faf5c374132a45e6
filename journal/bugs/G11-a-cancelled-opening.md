# G11: one cancelled call failed other goroutines' writes

Found by independent testing of the Go client on 5b613b91.

## How it showed

When a session's first write in a cell was cancelled, the others got `NO_MAJORITY` from a healthy cluster.

## Cause

All who waited for an opening were told of an outage if it failed.

## Fix

One who waited opens the session itself.

## Cost, and what remains

If a cell refuses the session, each waiting write asks in turn, within its own patience.

## Test

`TestACancelledFirstWriteFailsNoOther`.

## Attacked

Its script passes with and without its trigger. A reading of the change for an opening that is refused, or ends after `Close`, found nothing more.
