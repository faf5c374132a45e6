# C18: a gRPC `Watch` changed to another directory's events in silence

## How it showed

Two watched directories exchanged their names, and the stream went on with the other's events. A `Watch` by a handle was refused as `INVALID`.

## Cause

The gateway resolved the path again at each poll, and dropped the session that a handle needs.

## Fix

It finds the directory once, and starts the feed and polls by its number, as the Go client does. A watch by a handle keeps polling by that handle.

## Cost

One more read as a stream begins.

## Test

`gateway.TestAWatchStaysWithItsDirectory`, which fails without the fix.

## Attacked

The original reproduction passes, and the test fails with the fix taken out. The rest was attacked only by reading, and nothing was found.
