# Y21: `trash drop PATH` passed over expired records

## How it showed

Independent testing of the trash on 5b613b91 found it. A volume's trash was at its limit with records that had expired. `trash drop` dropped none and exited 0, and users still got `NO_SPACE`.

## Cause

It read the trash as `undelete` does, from the present lease time on.

## Fix

It reads from the first deadline.

## Cost

None.

## Test

`TestDroppingAPathTakesItsExpiredRecordsToo` in `client/archive`.

## Attacked

`trash drop VOLUME` still passes over the records of a lost directory, which keep the volume full (RA3, open). `trash drop /ledgerline-lost+found` takes them.
