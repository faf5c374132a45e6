# A23: `put` did not wait for a cell that restarts

## How it showed

Independent testing of the archive's commands on 5b613b91 found it. `put` of a large file failed although the cell was back after 15 s.

## Cause

A `Bulk` waited only for a cell that had answered that very `Bulk`, and the store makes a new one for each question.

## Fix

The client remembers, for each cell, that it has answered.

## Cost

A save on a mount waits 30 s for a cell that is down. A cell that has never answered is still not waited for.

## Test

`TestANewBulkJobWaitsOnlyForACellThatHasAnsweredItsClient` in `client`.

## Attacked

A cell was killed during a `put` of 400 replacements into a vault. A write was on its way, so the run ended with `OUTCOME_UNKNOWN`, as it may. No partial file was locked. The waiting itself was only read.
