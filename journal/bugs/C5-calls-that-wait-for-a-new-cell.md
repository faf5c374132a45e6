# C5: a call that waited while a cell was added could lose a volume

## How it showed

A client of one cell was off the network while a second cell got the volume `/films`. Its waiting `Stat("/films/reel")` gave `LOOP`, and its waiting `Unlink("/films")` removed the forward, after which no new client found the volume.

## Cause

A call chose the way for one cell as it began. The client learnt of the new cell when it connected again, and still sent the waiting calls unrouted. Likewise, a listing of the root, or a change to it, went only to the cells that were known as it began.

## Fix

The check is now where a frame is filled: an unrouted call is never sent once several cells are known (`client/reroute.go`). If no attempt can have been ordered, it is routed afresh.
If one may have been, a write that can only fail is sent under the same request ID. That returns the earlier attempt's success, or shows that it had no effect and never will, and then the call is routed afresh.
A listing of the root is repeated if cells were learnt of meanwhile, and a change to the root goes on to them.

## Cost

Once in a client's life, when it learns of a second cell, its waiting calls take a round or two more, and their patience begins again. A write in doubt whose request ID the caller chose ends as `OUTCOME_UNKNOWN` at that moment.

## Test

`client.TestCallsThatWaitWhileACellIsAddedAreRouted` and `client.TestARequestForTheRootReachesACellThatWasAddedMeanwhile`. Both fail without the fix.

## Attacked

The original reproduction passes, and the test fails with the fix taken out. By reading: the probe's refusal is kept as a retry record, so a delayed attempt cannot run after it.

Found: a gateway that was cut off while the cell was added did not count as one that had yet to announce it. When it came back without a restart, its clients removed a forward.
It now counts by what the leader last heard of it (`gateway.TestAGatewayThatIsDownHasAnnouncedOnlyWhatItWasLastHeardTo`, which fails without that). The cost is that a gateway which was down when a cell was added keeps names from moving to that cell until it is restarted or replaced.
A leader that had never heard from that gateway did not count it. That was [C5a](C5a-a-gateway-that-missed-a-cell.md).
