# RM2: a walk of the root missed its newest file

## Who found it

Independent testing of the fix of J34.

## How it showed

The file was renamed once, from the root's second page to its first, and `find /` exited 0 without it.

## Cause

A file counts as newly made if its number is above every version that the walk has seen. The root's versions were left out of those.

## Fix

After its first pass the walk reads the root's version in each cell.

## Cost

One read in each cell.

## Test

`archive.TestAWalkOfTheRootGoesBackForTheNewestFile`.
