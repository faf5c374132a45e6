# TB6: a cell that was down stopped removals in the others

## Who found it

Independent testing of mounts on several cells and buckets, on 5b613b91.

## How it showed

An `unlink` in a healthy cell took 29 s.

## Cause

It waited for every file that was closed early to be opened again.

## Fix

It waits only for those in its own cell, and those named in its directory. So do `rename` and a change of a directory's attributes.

## Cost

None.

## Test

`TestAPauseInACellThatIsDownStopsNoChangeInAnother`.

## Attacked

The change was read, and its script passes with and without the trigger. No other case was tried.
