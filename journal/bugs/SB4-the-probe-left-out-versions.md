# SB4: the probe passed a bucket whose versions anybody could delete

## Who found it

Independent testing of the fix of J50.

## How it showed

On SeaweedFS, `store set` took a bucket that gave everybody `s3:DeleteObjectVersion` alone.

## Cause

The probe named no version.

## Fix

It also tries to remove its object's version.

## Test

`TestABucketInWhichAnybodyCanDeleteVersionsIsRefused`.
