# TE2: a repeated write was refused although it had run

Found by independent testing of clients and several cells on 1bceb6ac.

## How it showed

A top-level `Mkdir` with the caller's own session and ID got `EXISTS` when it was repeated. A `Create` through an absolute symlink got `LOOP`.

## Cause

The client answered from its own reads, and so never asked the retry record. It also sent the write on a guess, whose refusal the cell kept under that ID.

## Fix

`client/numbered.go` reads the way first, sends once, and takes the cell's answer as final. Where the client would refuse by itself, it sends a write that can only fail, under the same ID. That gets the first reply if there is one.
A repeated change of the root gives the other cells what the first has now.

## Cost, and what the first fix left

One more read for each path of several components, and `Client.Go` sends such writes in no particular order.
A name or symlink that changes between the read and the write can give a refusal that one cell would not. If the client refused with another code than `NOT_FOUND`, `EXISTS` or `VERSION_MISMATCH`, and the cause has gone, a retry gets `INVALID`. Neither has any effect.

## Test

`TestAWriteThatItsCallerNumbersAlwaysGetsItsFirstAnswer`.

## Attacked

The change was read, and the case was run again with and without its trigger. A numbered write to the name of another cell's volume showed RO1.

## The second fix

The client has the cell keep each of its refusals. `LOOP` and `NOT_PERMITTED` have writes that give them in any state. For a refusal on the way, it sends a harmless write by the same path.
No write is sure to give `CROSS_VOLUME`, or `EXISTS` for a name that the cell lacks. Those are kept as a code that the caller's request can never get, such as `BAD_HANDLE` for one with no handle, which every Go client reads back.
A client's own memory would not have served a retry by another process.

A path that another cell refuses, other than by `NOT_FOUND`, now gives `CROSS_VOLUME`. A retry by gRPC sees the kept code.

Tests: `client/numbered_test.go`.

## Attacked again

440 random numbered writes each got the same answer when repeated. If both paths of a rename or link are bad, the error can be the target's, where one cell gives the source's.
