# S2: one user made a gateway hold memory without bound

## How it showed

A user opened gRPC pipelines, sent junk and some bulk, and reset them. The gateway grew from 30 MiB to 2.5 GiB in 9 s, and kept it after the user hung up.

## Cause

Each new stream read a frame before it waited for the user's ration, so the debt rose for ever. The wait ignored the stream's end, and its goroutine kept the stream's buffers after the quota had forgotten it. A bare connection's wait ignored its end too.

## Fix

A pipeline waits for the ration before each read, the first included, and the wait ends with the stream or connection. A stream's reader holds its place in the account until it has returned.

## Cost

None that is known.

## Test

`gateway.TestAPipelineThatWaitsForItsRationEndsWithItsStream` and `gateway.TestABarePipelineThatWaitsForItsRationEndsWithItsConnection`. Both fail without the fix.

## Attacked

The original reproduction passes, and the test of a stream fails with the fix taken out. The rest was attacked only by reading, and nothing was found.
