# W2. A short outage or a pause made `verify` call intact files bad

Found by independent testing of buckets and the environment on 5b613b91.

## How it showed

A bucket that was away for 9 s left 64 of 200 intact files `unreadable`. Stopping the command for 32 s did the same to 33.

## Cause

The store was asked whether it was there only after a read had used up its tries, and with tries of its own. The watchdog counted time in which the process was stopped.

## Fix

`Store.Check` blames a blob only if its bytes came and were wrong, or if a second read fails while the store gives its marker at the first try, every 100 ms throughout. A second read alone would be fooled by a second outage.
Otherwise it gives `ErrAway`, which ends the run. Piece hashes are judged in the same way. A try that ends over a second after its alarm was due gets a new time limit, in every command.

## Cost

A blob that is missing or unreadable is asked for twice.

## Test

`blob.TestAnOutageIsNotBlamedOnABlob` and `blob.TestTheTimeInWhichAProcessWasStoppedIsNoStall`.

## Attacked

Independent testing reran its script, with and without the trigger. In about 120 runs of `verify` beside saves and collections, most while leaders and gateways failed, none called a file bad.
