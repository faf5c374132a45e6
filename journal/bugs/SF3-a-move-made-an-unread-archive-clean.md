# SF3: a move made an unread archive clean

## Who found it

Independent testing of 0.8.0. It was a known issue.

## How it showed

Only an empty directory had been verified. Another, with a damaged file, was moved into it. The console then said that the whole archive had been covered.

## Cause

Runs of parts covered the tree if their paths left nothing out of the tree as it was at the time of asking. A file could also slip past two runs, from the part that was read second into the one that was read first.

## Fix

A run of a part notes each cell's count of arrivals and a fresh number when it begins. When it ends and the parts' paths cover the tree, it reads the arrivals since the first of them began.
If no inode that is older than that has come beneath a part since the part's run began, it records that the tree was read. `status` and the console demand that record. New files do not count, so deposits spoil nothing.

| Other option | Why not |
|---|---|
| Compare the times of each part's top | A move into a deeper directory changes neither. |
| Compare the files that were read with the accounts' counts | Removals and deposits hide a missing file. |
| Read the arrivals at each `status` | A cell keeps 131,072, so a clean archive would soon turn partial, and `status` has 3 s. |

## Cost

An arrival does not say where it came from, so the rename of an old file within one part also leaves the tree `partial`, until that part is read again. So does a cell with more arrivals between the runs than it keeps. A run of `/` is not affected.
A run of a part makes two more requests of each cell, and waits up to 5 s for one that is down.

## Test

`TestAFileThatMovesPastTheRunsOfPartsLeavesTheTreePartlyRead`.
