# G14: a former home that was down stopped a volume of the first cell

Found by independent testing of the Go client on 5b613b91.

## How it showed

`/films` had come back to the first cell. With the second cut off, a client that had seen it there got `NO_MAJORITY`.

## Cause

`showsHome` wanted a voucher of the first cell, whose gateways make none.

## Fix

An entry of the first cell that is no forward is believed, since every way begins there.

## Cost, and what remains

None.

## Test

`TestAVolumeThatHasComeBackToTheFirstCellOutlivesItsFormerHome`.

## Attacked

Its script passes with and without its trigger. A reading of the change for obsolete forwards in the first cell found nothing more.
