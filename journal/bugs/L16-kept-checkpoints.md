# L16: with a standby away, the bound on kept checkpoints did not hold

## How it showed

A standby was down and the monitors restarted. While clients overwrote 16 MiB a second, each executor kept 771 MiB of checkpoints, and rising, against a bound of 512.

## Cause

An executor that the leader had never heard was taken to need the oldest checkpoint, whichever that was, and only one was forgotten for each that was cut.

## Fix

Past the bound, the leader gives up on the straggler altogether, and forgets all that no other executor needs. It forgets at least the share of the checkpoints
by which the bytes exceed the bound, so that a liar's copies cannot take turns at being the straggler.

## Cost

An executor that was never heard resyncs after such a burst, where it might by luck have caught up. No format or protocol changed.

## Test

`control.TestKeptCheckpointsReturnUnderTheirBoundAtOnceThoughAnExecutorWasNeverHeard` and `control.TestStragglersThatKeepJustAheadOfWhatIsForgottenCannotHoldTheRest`.

## Attacked

Both tests fail without the fix, and the first reproduction passes on real processes. But they feed the monitors a made-up figure, where the two-minute test that they replaced
read the executors' own. Nothing checked that this falls when checkpoints are forgotten, so `checkpoint.TestTheBytesThatAreSaidToBeKeptAreThoseNotForgotten` now does.
