# N10: a slow holder was sometimes overtaken in a full cell

## How it showed

The case `unequal_seats` of `TestACellThatCannotKeepUpStaysWhole` failed in one of five runs of the whole suite, under the race detector.
Five seconds into the overload, the slowest holder "owed a vote", and was overtaken. No answer was wrong.

## Cause

The gate's own model shows it without chance. The load was within the rating, so the brake engaged only when a queue had stood for a second, 1.2 s into the overload.
By then the two fast seats had been given 1.9 s of work, which was 3.8 s for the third. A second later the brake's probe gave it more.
It was behind for 2.5 s, which is just what the judge allows, so the least noise cost it the seat.

## Fix

- While one seat has much more in hand than the others, a queue need stand for only 0.4 s. A stall that all seats share is doubted as long as before.
- A probe waits while a seat has owed something for 0.4 s, by 2 s at most in one shortfall.

In the model that holder is now behind for 0.9 s. To keep the fast seats' queue short instead was tried, and gained nothing, since it shortens the slow one's allowance too.

## Cost

A liar can make a true shortfall last 2 s longer.
A holder with a third of the others' pace is still behind for 2.7 s in the model, as is nearly so for half their pace when they can do over 70% of the rating (2.4 s). F2b covers those.

## Test

`admission.TestTheStartOfAnOverloadLeavesASlowerSeatLittleBehind` fails without the fix. The case `unequal_seats` is back among the ordinary tests, unchanged.

## Attacked

A second reader swept stalls of 0.3 to 1.2 s in the gate's model, at the rated load and at half of it, beside an honest seat, a liar that trails and one that hangs.
The fix gave a liar a throttle: if the honest seats crawled at a fifth of the rating for 0.5 s, it had the rated load refused, where that had taken 0.9 s.
So the shorter patience now holds only for seats that do no less than they lately did (`admission.TestALiarCannotHaveTheRatedLoadRefusedForAShortStall`, which fails without that).
In the sweep, refusals still begin up to 0.4 s sooner than before the fix, but never for a stall of under 0.7 s, and a cell without a liar saw no change.
Seats that all slow down under a steady load are doubted for longer again, up to the old second.
