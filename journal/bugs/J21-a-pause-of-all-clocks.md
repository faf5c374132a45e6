# J21: a pause of a machine with all its clocks

## How it showed

It was suspected from reading the journal and the code. In a test whose client's clock loses the time of a pause, the cache showed a file that had been removed.

## Cause

A holder vouches for a lease by its own clock.

## Why it is open

Such a machine is in the same state after the pause as before it, until a packet arrives. So a read that is answered without a round trip cannot know. Only doing without the cache would help. A write is safe if it is fenced.

## Test

`client.TestACacheIsNotStaleAfterAPauseOfAllItsMachinesClocks` is expected to fail.
