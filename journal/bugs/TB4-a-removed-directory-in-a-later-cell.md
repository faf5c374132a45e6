# TB4: a removed directory gave `ESTALE` in any cell but the first

## Who found it

Independent testing of mounts on several cells and buckets, on 5b613b91.

## How it showed

`stat .` and `..` failed for good, if any directory of that cell had ever moved.

## Cause

That cell's list of moves was first read after the removal, so all earlier moves counted as missed. And after a recovery, a version with the cell's index was compared with a leap without it.

## Fix

The list's end is read before Linux is given a directory of the cell, and the leap gets the index.

## Cost

Up to three reads, once for each cell.

## Test

`TestARemovedDirectoryKeepsItsParentInALaterCell`.

## Attacked

The change was read, and its script passes with and without the trigger. No other case was tried.
