# TI6: `collect` did not notice a clone that `up` had run

## How it showed

Independent testing of the operator's tools on a8b21141 found it. The original's plain `collect` removed the blob of a file that the clone held.

## Cause

`up` left its trace in the store only if its folder had not moved, and every copy has.

## Fix

It always leaves one.

## Test

`TestACloneThatHasOnlyStartedInAnotherFolderIsNoticed` in `blob`.

## Attacked

The change was only read. Nothing was found.
