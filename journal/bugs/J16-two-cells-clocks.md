# J16. `collect` judged one cell's blobs by another cell's clock

Found by an independent reading of the manual and the journal of 5b613b91.

## How it showed

On two pretend cells, a clone saved only in the first, whose clock was behind. The original removed a blob that they shared in the second.

## Cause

Only the first cell had a sign of the clone, and its time was compared with the second's eras.

## Fix

Opening the store leaves a trace in every cell ([J3](J3-a-clone-that-has-saved-nothing.md)), so each is judged by its own clock. The other cells' times can then only spare more.
They are still all that there is for a cell of the clone that was down at every opening.

## Cost

That of J3.

## Test

`blob.TestEachCellJudgesACloneByItsOwnClock`.

## Attacked

Independent testing only read this change. It did not run cells with different clocks.
