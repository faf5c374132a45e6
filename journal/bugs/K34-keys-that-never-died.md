# K34. Some keys never died

The limit of 10,000 revocations is in [S5](S5-revocations-that-barred-nobody.md).

## How it showed

The certificate in `admin/` was good until 9999, and `cert list` did not show it. No rotation changed the layout's `secret`.

## Cause

Nothing renewed either.

## Fix

The certificate lasts three years, and is recorded in `issued/`. `up`, hourly while it runs, `deploy`, `cert rotate`, `cert progress` and `cert retire` give it a new key once it is a year old, has expired, or never expires.
They need only the authority's folder, so an expiry locks no operator out. The renewal keeps the date of issue, so a revoked `admin` stays revoked until its folder is removed.

`cert rotate` draws a new secret. Running nodes take up the new passes, and keep their links.

## Cost

Copies of `admin/` must be refreshed within three years. Copies from the last release stay good until they are revoked, since revoking them unasked could cut off an operator.
If an operator accepts a step of the clocks of years that is false, it takes `cert issue --admin --valid-for` to get in again.

While machines have different secrets, new links between them share the strangers' ration, where a flood can delay them. A node of the last release closes its links once when its passes change, so do not rotate during an upgrade.

## Test

`TestTheFirstAdministratorsCertificateExpires` and `TestAnOperatorWhoseCertificateHasExpiredIsNotLockedOut`, in `test/`, and `deploy.TestARunningUpTakesUpANewSecret`.

## Attacked

A second reader upgraded a folder of the last release. The certificate was renewed, a rotation began, and the last release ran on the folder again and served the new certificate.
The tests fail with the expiry, or the new secret, taken out. Copies of the old certificate are [K34a](K34a-copies-of-an-old-administrator.md).
