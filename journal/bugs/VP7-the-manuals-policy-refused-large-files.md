# VP7: the manual's policy refused large files

## Who found it

A review of 75836594 against public reports of similar systems.

## How it showed

On a mock with Amazon's documented rule, a file of 16 MiB got `AccessDenied`.

## Cause

The manual described the policy in words, and the parts of an upload carry no `If-None-Match`.

## Fix

The manual has the whole policy, which exempts parts by `s3:ObjectCreationOperation`. `store set --user-profile` refuses keys that cannot store a large file.

It has not been run on S3. MinIO of 2025-01-20 refuses the condition key, and takes the policy without it. The review saw SeaweedFS 4.18 refuse conditional writes under such a condition.
This policy could not be tried there: no way that we found of giving a user a policy took effect, not even one that allows everything.

## Test

`blob.TestTheManualsPolicyLetsAUserSaveAndDestroyNothing` reads the policy from the manual, and applies it to each request.
