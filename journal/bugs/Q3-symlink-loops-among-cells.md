# Q3: a loop of symlinks was reported as an outage

Found by independent testing of every promise against a record of requests on 5b613b91.

## How it showed

With two cells, a path through `scans -> scans/1871` gave `NO_MAJORITY` after 4.5 s, and a chain of 17 symlinks was followed.

## Cause

The client followed one link for each `LOOP`, up to 40, and each time read every prefix of a growing path: 1,845 requests. The cell then followed up to 16 more.

## Fix

Once the client must follow any symlink, it follows all of the path's from the start, and counts them against the cell's limit (`client/unfold.go`). The same loop takes at most 64 requests.

## Cost, and what remains

A path with such a symlink costs a read for each component. Links before and after a `..` in the caller's own path are counted apart. A rename or link with two faults may still give the other one's error.

## Test

`TestALoopOfSymlinksIsFoundInFewReads`, and the last part of `TestSeveralCellsAnswerAsOneDoes`.

## Attacked

Its script passes with and without its trigger. A model of one cell also judged random requests among three. A deep link from afar showed [RG2](RG2-distant-symlinks.md).
