# L2 and P5: a standby could never finish fetching a large checkpoint

## How it showed

A standby was paused during a burst of writes. It then stayed behind in an idle cell, with no alarm, and a killed seat was not replaced.

## Cause

For each part, a source read the whole checkpoint again and charged all of it, and one refusal restarted the download. Keeping a checkpoint in
memory while it is served (`checkpoint/parts.go`) had cured that. A limit on size remained: a source reads and hashes everything before it sends the
first part, and then waits for that much credit, while the standby gave up on any part after two seconds at most, and began again.

## Fix

Once a source has been too slow with a checkpoint, later downloads of it have slack in proportion to its size, which all their parts share.
A download does not resume from another source, since nobody could then be blamed for bad bytes.

## Cost

A liar that is asked after such a failure can hold that download up for twice as long as before: 0.8 s for each 2 MiB. No format or protocol changed.

## Test

`checkpoint.TestACheckpointIsFetchedHoweverLongItsSourcesTakeToReadIt`, beside `checkpoint.TestAStandbyFetchesLargeCheckpointsWhetherOrNotTheyAreStillInMemory`.

## Attacked

The test fails when the slack is taken out. Otherwise the fix was only read, and nothing was found.
