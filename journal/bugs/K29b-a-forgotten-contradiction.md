# K29b: an executor forgot that it had contradicted the log

**How it showed.** An executor that held a round which the log contradicted was restarted after the monitors had forgotten that checkpoint. It then said that it was stranded, for which they condemn a store.

**Cause.** The contradiction was only in its memory, and the certificate that showed it does not come again.

**Fix.** The file `off-chain` in its folder says so, until it next applies a checkpoint.

**Cost.** One more file, which the last release ignores. After a `recover`, such a store that is also too far behind waits for `ledgerline rebuild`, with its alarm.

**Test.** `checkpoint.TestAStoreThatContradictedTheLogIsNotGivenUpAfterARestart`, which was expected to fail before, and `checkpoint.TestAStoreThatFollowsTheLogAgainForgetsTheContradiction`.

## Attacked

The test fails when the file is not read back. A second reader found nothing more, by reading.
