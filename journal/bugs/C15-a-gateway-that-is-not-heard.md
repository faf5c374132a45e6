# C15. Clients never left a gateway that heard the cell but was not heard

## How it showed

With g1 muted, its client had no answer in 20 s and lost a lease, while two gateways were healthy.

## Cause

A gateway called itself cut off only when views stopped coming, and answered pings all the while.

## Fix

It also says so once its requests have waited for a second, in a cell whose view has two votes, with no voted reply and no refusal from a leader.
Overload therefore moves nobody, and nor can one liar. It goes on saying so until a trial of its own is answered, or clients would come home every five seconds. Its health check fails meanwhile.

## Cost

If the whole cell stalls for a second while its view still has two votes, clients may move to an idle gateway. A write without a session that was in flight then ends as `OUTCOME_UNKNOWN`, up to a second sooner than it would have.

## Test

`TestAClientLeavesAGatewayThatGetsNothingDone`, in `test/`.
