# G16: gRPC refused long messages itself

## How it showed

Independent testing of the clients on 5b613b91 found it. A message of 300,000 bytes got a status with no code, and ended a `Pipeline` before its earlier replies.

## Cause

gRPC ends a call at once if a message is over its limit, or cannot be decoded.

## Fix

This is only a part. gRPC takes 512 KiB, and the gateway's codec refuses what is over 256 KiB or unreadable as `INVALID`, after the replies that are owed. `Unwatch` takes a `request_id`.

Beyond 512 KiB gRPC still ends the call. Its public API shows no message before it holds all of it, and writes the status before `RecvMsg` returns. So any limit leaves this case, and none would let a client fill the gateway's memory.
The API now says that a status with no code leaves the outcome unknown.

## Cost

Each of a caller's streams can make a gateway hold 512 KiB, not 256.

## Test

`gateway.TestAMessageThatIsTooLongOrUnreadableIsInvalid`, `gateway.TestAnOversizedFrameCostsNoEarlierReply` and `gateway.TestUnwatchTakesAHandle`. `gateway.TestAFrameOfAMegabyteCostsNoEarlierReply` is expected to fail.

## Attacked

Typed calls of 262,200 and 400,000 bytes got `INVALID`, and the connection went on.
