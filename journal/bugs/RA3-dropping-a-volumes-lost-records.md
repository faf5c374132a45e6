# RA3: `trash drop VOLUME` passed over the records that no path led to

## How it showed

Independent testing of the fixes of Y8 and Y21 found it. The command exited 0, and users still got `NO_SPACE` for records whose directory's own had gone.

## Cause

Such records lie under `/ledgerline-lost+found`, and not beneath the volume that is charged for them.

## Fix

The drop of a top-level directory also takes the records there that name it as their account.

## Cost

That drop reads the whole trash once.

## Test

`TestDroppingAVolumeTakesItsRecordsThatNoPathLeadsTo` in `client/archive`.
