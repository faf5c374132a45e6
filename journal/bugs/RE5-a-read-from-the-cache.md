# RE5: a read from the cache was not counted

## Who found it

Independent testing of the fixes to the mount, on 4aa21e20. Its script passes on 5b613b91.

## How it showed

After a merge, a second descriptor read the file. The first then read the other mount's byte, and got `ESTALE` for changing it.

## Cause

The mount hears of no read that Linux answers from its pages.

## Fix

Later opens get another view while a writer has bytes to see. Pages with those bytes that a descriptor of the same view fetches are dropped at its close, or after 20 ms (`lent.go`). Counting any descriptor's read would bring U1 back.

## Cost

Such pages are fetched again, and `/proc` shows the writer's descriptor as deleted.

## What remains

The false refusal can still come within those 20 ms, or if a mapping fetched the page. Nothing is lost, and the write works after another read.

## Test

`TestAReadFromTheKernelsCacheLetsADescriptorWrite` in `internal/tools/mount`. It fails without the fix.

## Attacked

The change was read, and the reproduction passes with and without its trigger.
