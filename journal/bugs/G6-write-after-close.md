# G6: a first write in a cell ran after its session was closed

Found by independent testing of the Go client on 5b613b91.

## How it showed

`Session.Close` returned nil while an `Acquire` was opening the session in a cell. The lease was then held for its whole TTL.

## Cause

`open` did not look again whether the session had ended.

## Fix

It looks, under the lock by which `Close` lists the cell sessions. If the session has ended, it closes the new one and gives `SESSION_ENDED`.

## Cost, and what remains

None.

## Test

`TestNoFirstWriteFollowsTheClosingOfItsSession`.

## Attacked

Its script passes with and without its trigger. A reading of the change for `Abandon`, `EndIn` and the writes that wait for an opening found nothing more.
