# RQ3: root gave a new key to a folder's owner

## Who found it

Independent testing of the fix for [H1](H1-a-renewal-locked-the-user-out.md).

## How it showed

Root ran `cert issue ops --admin` and `deploy` into a user's folders, each of which held a `.toml` file of hers. She could read the administrator's key and the authority's.

## Cause

Any `.toml` or `.pem` file of the folder's owner counted as a key of hers.

## Fix

A client's key goes to a folder's owner only if she holds that name's certificate there. This cluster must have signed it, unless the new key acts just as her own uid. Any other key keeps only the owner of the file that it replaces.

## Cost

A folder needs another `chown` if it has lost its certificate, and after an import if its key is an administrator's or for another uid.

## Test

`pki.TestRootGivesAKeyOnlyToWhoeverHoldsItsLastCertificate`.
