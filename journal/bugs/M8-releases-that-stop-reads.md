# M8 and M19: releases stopped a mount's reads

## How it showed

- M8: a user ended a process that held 700 locks on a file which she was also reading. Every read on the mount then hung.
- M19: after 600 descriptors in a cell that was down had been closed, a read in another cell took 60 s.

## Cause

The kernel allows 256 requests in the background, which releases share with reads. A release was answered only when its work was done.
That work waited for the cell, or for a page whose read waited for a place.

## Fix

A release is answered at once and done on a goroutine, which the unmount waits for. There is at most one for each file that was open.
Calls that drop a file's pages take turns, so that they block one thread for each file and not one for each descriptor.

## Cost

None was found.

## Test

`TestReleasesThatWaitStopNoRead` in `internal/tools/mount`. It fails without the fix.

## Attacked

A second reader ran the original reproduction, which passes, and found no other way to the same harm by reading.
