# U16: a follower read its own machine's lines twice

## Who found it

Independent testing of the mount on 5b613b91.

## How it showed

A process that followed a log read a line that its own machine had appended twice, and never another machine's.

## Cause

Unsaved appends are shown at an offset that a merge may change.

## Fix

A handle that may have read moved bytes gets `ESTALE` when it reads on from behind them (`checkNotMisled`). Saving appends before they are read would show other machines what was never synced.

That refused 15 to 25% of the runs of `cat`, `wc`, `tail` and `grep` on a busy log. So for 10 s after a move, new readers read past the kernel's pages, and each finishes the draft that it was reading (`busylog.go`).
Beside four appenders on two mounts, 48 of 492 runs failed before that, and none of 532 after. A view of their own would not do, since a lookup does not say whether a reader or an appender follows. A seek for a hole, as `grep` makes, no longer counts as a seek from the end.

## Cost

`tail -f` can end with `ESTALE` on a machine that appends to the log with no lock, beside another. A handle counts as having read what any other of its view has.
A reader of a busy log makes a request for each read, and cannot map it shared.

## What remains

If another reader has brought the pages back first, the follower gets its error only when it reaches the end. A reader that was open before the first move in 10 s still gets `ESTALE`.

## Test

`TestAFollowerIsToldThatLinesItHasReadHaveMoved` in `internal/tools/mount`. It fails on 5b613b91.
`TestAReaderOfABusyLogFinishesTheDraftThatItBegan` and `TestLookingForAHoleDoesNotHideThatLinesHaveMoved` fail without the second part.

## Attacked

The change was read, and the case that first showed the bug passes, with and without its trigger.
Seeded random writes, appends, truncations, holes, mappings and locks were compared with a local file, on one mount and on two. Further cases found RE3.
