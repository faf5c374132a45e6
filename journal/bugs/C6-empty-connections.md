# C6. A stranger's empty connections locked new clients out

S28 and K27 are the same row. K26, the replies that overflowed a seat's link, had been mended before: its reproduction passed without this change.

## How it showed

1,350 empty connections a second to a gateway of two cores failed all 20 honest clients. And by unary calls a gateway read 390 MB a second from one user, where 32 are promised.

## Cause

The gateway rationed `accept` itself, so junk filled the kernel's queue. Bytes were charged only where a pipeline read them.

## Fix

The gateway accepts at once, and rations a caller only after its hello (`turnstile.go`). A hello can be replayed for nothing, so turns alternate between
those who show a pass, which is a hash of the cluster's first authority, and all others. Within each they go round the addresses, and when too many wait, the address with most makes room.
A user's gRPC connection is charged at its socket, whatever it carries, and for each frame too.

## Cost

A client's hello has a server's name, which the last release ignores. When over 2,500 clients for each core, or 8,192, wait at one gateway, some are turned away and dial again, where the kernel used to queue them.
A client that shows no pass can still be kept out by a flood of hellos from its own address or from thousands. Administrators have no ration of time, as before.

## Test

`TestStrangersLockNoClientOut`, `TestEmptyConnectionsDelayNoCommand` and `TestUnaryCallsAreRationed`, in `test/`.
`gateway.TestAUsersTinyFramesAreReadNoFasterThanItsRation`, `gateway.TestAStrangersHellosLockNoClientOut` and `gateway.TestAFloodOfHellosWaitsBehindItself`.

## Attacked

**Found and mended:** 4,000 honest gRPC clients dialled a gateway of two cores while it was paused for 4 s, and 1,428 got a TLS error, since only 2,048 could wait.
Five seconds' worth may now wait, up to 8,192. All 4,000 then got in. Long hellos keep the old bound, for their memory (`gateway.TestThousandsOfHonestHellosAtOnceAllGetTheirTurns`).

With no pause, 5,000 at once all got in. A user's 500 unary callers on one connection got no error in 3 s, at about 10,000 calls a second on a busy machine.

**Open:** a flood of hellos from a generated client's own address (C6a).
