# VS1: `status` hung for 15 s, and then printed an old verdict

## How it showed

`TestStatusIsNotHealthyWhileNothingIsAnswered` failed in the soak. Pausing the monitors under eight loops of `status` repeated it.

## Cause

`status` took its picture, and then retried the voted read of `verify`'s findings for 15 s.

## Fix

The picture is taken last, and all voted reads share 3 s. A first picture only says which cells are worth asking: without it, every `status` of a cell that is down would take those 3 s.
The console's first reading had the same order, and was changed likewise.

## Cost

An administrator's `status` asks each cell twice. A client so distant that four round trips take 3 s gets the alarm that the findings could not be read.

## Test

`TestAStatusTellsOfACellThatStopsWhileItRuns`, in `cmd/ledgerline`.
