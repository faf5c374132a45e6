# VP9: cold objects were called damaged

## Who found it

A review of 75836594 against public reports of similar systems.

## How it showed

`verify` raised the alarm for intact files whose objects gave `InvalidObjectState`. A cold mark stopped `collect` and `store marks`.

## Cause

Any refusal that repeated was blamed on the object.

## Fix

That answer is `blob.ErrCold`, for a blob and for its piece hashes, and `verify` calls the file `unchecked`. A cold mark spares every blob, and a cold list of dead blobs makes the run sweep.
`store set` still fails, with the reason, since it could not check the copy. Nothing asks the bucket to restore an object, because that costs money and hours.

## Test

`archive.TestVerifyCallsAColdObjectUnchecked`, `blob.TestAColdObjectIsNotBlamed`, `blob.TestAColdMarkSparesEveryBlob` and `blob.TestAColdNoteMakesACollectionSweep`. All use a mock.
