# L5. A number in a liar's folder ruined that executor for good

## How it showed

The liar left 2^43 − 1 in the file `life`. After the next restart of its warden it was killed once a second, whatever was mended or rebuilt.

## Cause

The warden took its count of lives from that file, and could not read the next number back.

## Fix

An executor's count is in `lives/CELL/NODE`, out of its reach. The file in its folder is only compared with that, and all 64 bits are read, which also mends a cell whose log has such a number already.

## Cost

Where there is no record, as at the first start after an upgrade, the folder's number is believed if it is at most a year ahead of the clock.

## Test

`TestALiarsCountOfLivesRuinsNoExecutor`, `TestAnExecutorsCountOfLivesIsNotTakenFromItsFolder` and `TestAnExecutorWithAHugeCountOfLivesIsLeftRunning`.

## Attacked

A cell of the last release was upgraded, had its warden killed, was rolled back and upgraded again, under root and under an ordinary user. It served each time, with all its data. 
By reading, the monitors take no count from an executor, and a record that is torn, lost or left stale by a rollback falls back on the clock and on the lives that the log has dismissed.
