# H11: a user's false locator counts as a loss

## How it showed

Independent testing of users' rights on 5b613b91 found it. With `point --external`, a user gave her file a locator in the form of a blob's, and retained the file. `verify` raised the alarm, and `store set` refused a complete store.

## Cause

No gateway reaches the store, so nothing proves that a locator's blob ever existed.

## Fix

In part. `point --external` refuses such a locator, which ends the slip and not the attack: the API still takes one.
A blob that was never stored looks just like one that was lost, so `verify` cannot pass over it without hiding real losses of users' files. A whole fix needs a trusted party that sees each blob before its file points at it.

## Test

`TestAnExternalLocatorCannotPassForALostBlob` in `cmd/ledgerline`. `TestAUsersFalseLocatorCountsAsNoLoss` in `client/archive` shows what is left.
