# P10d: a hold on a widely linked file was never confirmed

## How it showed

A review of [rules 6](../rules-6.md) found it. With many hundreds of parents, `hold` said `OUTCOME_UNKNOWN` every time.

## Cause

Each parent takes a round, and the client gave up after 4 s.

## Fix

A gateway gives up on any one write after 2 s. So one that has kept a change of a lock for longer, answers pings and is not cut off, is making progress, and the client goes on waiting (`client/overtime.go`).
On real processes, `hold` confirmed a file with 6,000 parents after 26 s.

## Cost

Such a call can outlast its `Patience`, by ten minutes at most. Its context still ends it. A gateway's fault meanwhile gives `OUTCOME_UNKNOWN`.

## Test

`client.TestAHoldOnAFileInAThousandDirectoriesIsConfirmed`, `client.TestAWideHoldIsConfirmedAmongSeveralCells` and `client.TestALongHoldIsAwaitedOnlyWhileItsGatewayIsWell`. The first still failed with the fix, because the pretend cell kept its gateway from answering pings during a chain of follow-ups.

## Attacked

In the second cell, a hold on a file with 3,000 parents was placed and lifted. A pause of the gateway after 5 s gave `OUTCOME_UNKNOWN` within a second. After a repetition, the two paths that were tried were protected.
