# RM8: `du` counted a file twice, and exited 0

## Who found it

Independent testing of the fix of J34.

## How it showed

In random renames between the steps of a walk, a file moved into a subdirectory whose name came before its own.

## Cause

The search for repeats took the order of visits for the order of listings.

## Fix

It first gathers the inodes of the directories that have changed, and then looks for them in the whole trail.

## Cost

A second scan of the trail.

## Test

`archive.TestDiskUsageSaysSoIfItVisitedAFilesNewPlaceFirst`.
