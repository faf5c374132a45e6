# C2: unread gRPC replies took a gateway's memory without bound

## How it showed

A user gave the gateway no window, and called `GetXattr` for a 64 KiB value. After 6,000 calls the gateway held 1.5 GB more. The user's quota of unread replies is 64 MiB.

## Cause

A call gave up its place when its context ended, while its reply still waited in gRPC's queue, and unary replies were never counted. gRPC also went on reading from a client that did not read its socket, and queued the refusals.

## Fix

Every gRPC message, of every service, now counts among its caller's unread replies and holds its call's place until gRPC frees its bytes or the connection ends (`gateway/rpc.go`).
While the account is overdrawn, a message of more than 1 KiB is refused as `OVERLOADED`, or as `OUTCOME_UNKNOWN` after a write. A stream has one message in the queue at a time.
A connection is not read from while a write to it waits. The window of a stream is 64 KiB, where it was 512.
By arithmetic, a user's 2,048 calls can still hold about 0.7 GB of requests that are unfinished or unread.

## Cost

Each gRPC message has a buffer of its own, of at least 1 KiB. A gRPC pipeline has less in flight, so it is slower over a long distance. Neither was measured. The Go client's bare pipeline is not affected.

## Test

`gateway.TestUnreadUnaryRepliesAreCountedUntilTheyLeave` and `gateway.TestAGRPCClientThatDoesNotReadIsNotReadFrom`, which fail without the fix, and `gateway.TestAReplyThatWasReadGivesItsPlaceBack`.

## Attacked

The original reproduction passes, and the test of the count fails with the refusal taken out. The rest was attacked only by reading, and nothing was found.
