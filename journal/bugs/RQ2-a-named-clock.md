# RQ2: a named clock was only half accepted

## Who found it

Independent testing of the fix for [J39](J39-steps-that-add-up.md).

## How it showed

After `accept-clocks m1` for a step of two days, setting the other clocks right stopped all writes. In a cell that was ahead, the command succeeded and changed nothing.

## Cause

Only the command without a name cleared the monitors' sums and overruled their reckonings.

## Fix

Both do. The word ends at once if the named clock leaps or falls silent, so it vouches for no other.

## Cost

None.

## Test

`monitor.TestANamedClocksStepStaysAcceptedOnceOthersAgree`, `TestACellThatIsAheadWaitsForANamedClock` and `TestNamingAClockVouchesForNoOther`.
