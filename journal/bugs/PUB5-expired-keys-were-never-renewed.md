# PUB5: keys that the bucket called expired were not renewed

## Who found it

Independent testing against public reports of other systems, on 1270936f.

## How it showed

After `ExpiredToken` every save gave `EIO`, and the `credential_process` was not run again.

## Cause

The library does not renew keys on that answer, and the renewal was timed by a clock that stands still in a suspend.

## Fix

The transport sees that answer, has the keys of any source renewed, and the request tried again. It does so at most every 5 s. A profile's renewal also goes by the wall clock.

## Cost

A request with temporary keys that are wrong for good may fail only after its tries.

## Test

`TestKeysThatTheBucketCallsExpiredAreRenewed`.
