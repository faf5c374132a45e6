# J44: a forged volume was believed while the first cell was down

Found by a reading of the documents and the code.

## How it showed

Clients already believe nothing for a closed root (`TestNoStrayIsBelievedForItsOwnerOrForAClosedRoot`), and gateways let no user write a voucher.
But one that she had written under an older release, while the root lacked its sticky bit, stayed for good.

## Cause

A sweep passed over every entry that had a voucher.

## Fix

With its first sweep after a start, a gateway follows the forwards of each vouched volume, and drops the vouchers of strays (`gateway/strays.go`). It repeats that until it could judge them all.

## Cost

Up to 4,096 walks after each start. A forged voucher lasts until then: a minute, if the first cell serves.

## Test

`gateway.TestAVoucherThatAUserForgedIsDropped`.

## Attacked

The change was only read, and no fault was seen.
