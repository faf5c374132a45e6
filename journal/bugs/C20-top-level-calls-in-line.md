# C20: top-level calls waited in line without bound

## How it showed

With the first cell down, eight `Mkdir`s of one client were refused after 4, 8, and so on up to 32 s.

## Cause

A client's new volumes take turns, and neither that wait nor a request's many steps had a deadline in common.

## Fix

Among several cells, all the waits of a request share one deadline: the patience and half a second (`trip.inTime`).

## Cost

A request of many steps in a slow cluster, or one of very many `Mkdir`s at the top at once, now fails with `NO_MAJORITY` where it would have succeeded later. A write that the deadline cuts short gives `OUTCOME_UNKNOWN`.

## Test

`test.TestTopLevelMkdirsFailInTime`.

## Attacked

A second reader ran the original reproduction, which passes, and found no other way to the same harm by reading.
