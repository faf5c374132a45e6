# K34a: copies of an old administrator's certificate never died

## Who found it

A second reading of the fix for [K34](K34-keys-that-never-died.md).

## How it showed

A certificate from before 0.4.0 was still served after its renewal, and never expired.

## Cause

A renewal left it to the operator to revoke it.

## Fix

`up`, `deploy`, `cert rotate`, `cert progress` and `cert retire` revoke each such certificate in `issued/`, so also one that an earlier release replaced. If the cluster does not answer, `up` keeps trying, and the others warn and try the next time.

## Cost

Whoever still uses such a copy is cut off, and needs the new `admin/`.

## Test

`TestACopyOfTheLastReleasesAdministratorDies`.

## Attacked

A second tester read the change and found nothing. No program from before 0.4.0 was run.
