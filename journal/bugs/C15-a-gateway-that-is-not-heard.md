# C15. Clients never left a gateway that heard the cell but was not heard

## How it showed

With g1 muted, its client had no answer in 20 s and lost a lease, while two gateways were healthy.

## Cause

A gateway called itself cut off only when views stopped coming, and answered pings all the while.

## Fix

It also says so once its requests have waited for a second, in a cell whose view has two votes, with no voted reply and no refusal from a leader.
Overload therefore moves nobody, and nor can one liar. It goes on saying so until a trial of its own is answered, or clients would come home every five seconds. Its health check fails meanwhile.

## Cost

If the whole cell stalls for a second while its view still has two votes, clients may move to an idle gateway. A write without a session that was in flight still awaits its answer from the old one.

## Test

`TestAClientLeavesAGatewayThatGetsNothingDone`, in `test/`.

## Attacked

A second reader sent writes without a session through one gateway of three. Two seats paused for 1.5 s, a seat that lied, and one that withheld its replies cost none an error.

**Found and mended:** with all monitors' disks hung for 1.5 s, the busy gateway said that it was cut off, the client went to an idle one, and all eight writes in flight ended as `OUTCOME_UNKNOWN`.
A client that leaves such a gateway now sends again what it may, and keeps the link for 3 s for the answers to the rest. The same stall then cost no error (`client.TestAStallThatMovesAClientCostsNoWriteItsAnswer`).
