# C16: a client with short deadlines never left a silent gateway

## How it showed

A reader gave each request 100 ms, and its gateway went silent. All 129 requests in the next 20 s timed out, with two healthy gateways.

## Cause

The link forgot the silence whenever nothing was in flight, and a cancelled call is not.

## Fix

Once a request has been sent, only a frame from the gateway ends the silence.

## Cost

None.

## Test

`client.TestAClientWithShortDeadlinesLeavesASilentGateway`, which fails without the fix.

## Attacked

The original reproduction passes, and the test fails with the fix taken out. The rest was attacked only by reading, and nothing was found.
