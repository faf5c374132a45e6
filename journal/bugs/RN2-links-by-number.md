# RN2: linking a file by number while its links were removed cost pagelog its seat

## How it showed

A client gave a file 50,000 links with names of 200 bytes. It removed them in order, and after each made a new one by the file's number. With no fault, pagelog was ejected.

## Cause

A call by number seeks the file's first backlink. The [earlier fix](X1-X2-X3-walks-over-dead-records.md) bounded the deleted keys that it passes, but at over 100 a call, in the plan and again in the serial stage.
A round of 250 such pairs took up to 224 ms to plan and 98 ms to apply.

## Fix

A scan begins from the gap that the last scan with the same start left, so it passes only what was deleted since. [The variant's page](../variant-pagelog.md#leads) has the figures, the wrong guess and what is left.

## Test

`TestLinkingByNumberPassesEachDeletionOnce` and `TestCountingAReachPassesDeletionsOnce` in `internal/variant/pagelog/rules` count the keys passed, and fail without the fix.

The script that ran a whole cell depended on the machine. On 4 cores it ejected nobody in two runs of 0.6.0, nor in one of 0.6.0 with this fix, so it says nothing of the fix.

## What is left

With all four variants on rules 8, the script ran once on four cores of a busy machine. `pagelog` kept its seat, but `lsm` was overtaken, and the control passed. It looked through hundreds of unsorted new keys for each call, and mending that [nearly halved its cost](../variant-lsm.md#calls-by-number-beside-many-new-links). `TestOrderMergesItsRuns` counts them.

In three runs since, on three cores of a machine with five times as many busy threads as cores, `lsm` kept its seat, and `btree` was overtaken once. The row stays.
