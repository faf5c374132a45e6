# J50: nothing checked a bucket's policy

## Who found it

A reading of the manual of 5b613b91.

## How it showed

`store set` accepted a bucket in which a request with no keys then removed a file's blob.

## Cause

The policy was left to the operator.

## First fix

In part. `store set` stores an empty object, tries to replace and to remove it without keys, and refuses the bucket if either works. Reading the policy would not do, since servers keep rights in many other places.

The command has no user's keys, so it cannot try those. A user's own mount could, and refuse to start, but that would not hinder whoever means harm, and would shut out every user of a server that cannot grant writing without replacing.

## Cost

Six or so requests for each `store set`. A server that ignores keys is refused if the command has any. A command with no keys only warns.

## Test

`blob.TestABucketInWhichAnybodyCanDestroyIsRefused`, which fails without the fix. On SeaweedFS, a bucket with anonymous writing was refused, and a private, a readable and a versioned one were accepted.

## Second fix

The first fix left every depositor able to destroy retained contents, and nobody was told. Its argument against trying users' keys was half right: that does not hinder somebody who means harm.
But a wrong policy is the operator's mistake, and the first honest user's refusal shows it. Servers that cannot enforce the policy now have `--trust-policy`.

`store set --user-profile` tries a user's keys, and a user's `blob.Open` tries her own. The trial replaces an object by a plain PUT, by a conditional PUT that the server may not honour, and by an upload in parts, and removes it and its version.

| Option for a `store set` with neither flag | Verdict |
|---|---|
| Always refuse | It was the plan. It breaks every script that gives the cluster of `up` a bucket, which mostly has no user but its administrator. |
| Accept, and shut out all users | It also shuts out those whose keys are right, such as all of a cluster that has just been upgraded. |
| Accept any bucket on loopback | An address says nothing of who has keys. |
| Refuse for a deployment, and accept for `up` | Chosen. In both, a user's own trial still refuses keys that can do harm. |

A command with no keys at all used to warn. It now needs `--trust-policy`, since a bucket that it can use is open to everybody.

A user cannot remove her probe. One shared probe would leave no litter, but one user's removal would then pass for another's. The trace of her opening would do too, but lies outside the blobs' folders, where other statements may apply.
So each trial leaves an empty object, and a sweep removes it. Since that can happen during a trial, the conditional PUT is sent twice before the server is blamed.
A bucket that takes no writes must still be read, so a trial without a result is repeated before the first save.

It costs a user's command about ten requests at its start. Keys that the product never sees stay unchecked, and so does a policy that changes while a mount runs.

Tests: `blob.TestABucketInWhichAUserCanDestroyIsRefused` and its neighbours. On MinIO of 2025-01-20, keys that could write but not delete were refused by `store set` and by a user's `put`, and worked after `--trust-policy`.
