# TE3: a session outlived its end in every cell

Found by independent testing of clients and several cells on 1bceb6ac.

## How it showed

After `EndSessions`, a session of two cells had one write refused and went on. `Lost` stayed open.

## Cause

It was opened again in one cell on the strength of another whose end had not been heard of, and that replacement then kept it alive.

## Fix

The other cells get a keepalive first. If none answers within a quarter of the client's patience the write goes on, since a cell that is down must not stop another. But the replacement sustains the session only once another cell has shown that it lived.

## Cost, and what remains

A reopening takes one more round trip, or that wait while the other cells are down.

## Test

`TestASessionThatHasEndedInEveryCellIsNotOpenedAgain`, `TestASessionThatWasOpenedAgainBesideASilentCellEndsIfItHadEndedThere`.

## Attacked

The change was read, and the case was run again with and without its trigger.
