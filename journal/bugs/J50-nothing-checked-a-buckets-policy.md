# J50: nothing checked a bucket's policy

## Who found it

A reading of the manual of 5b613b91.

## How it showed

`store set` accepted a bucket in which a request with no keys then removed a file's blob.

## Cause

The policy was left to the operator.

## Fix

In part. `store set` stores an empty object, tries to replace and to remove it without keys, and refuses the bucket if either works. Reading the policy would not do, since servers keep rights in many other places.

The command has no user's keys, so it cannot try those. A user's own mount could, and refuse to start, but that would not hinder whoever means harm, and would shut out every user of a server that cannot grant writing without replacing.

## Cost

Six or so requests for each `store set`. A server that ignores keys is refused if the command has any. A command with no keys only warns.

## Test

`blob.TestABucketInWhichAnybodyCanDestroyIsRefused`, which fails without the fix. On SeaweedFS, a bucket with anonymous writing was refused, and a private, a readable and a versioned one were accepted.
The known test `TestABucketInWhichAUserCanDeleteIsRefused` shows what is left.
