# SC6: a trusted depositor destroyed retained contents

## Who found it

Independent testing of 0.8.0. It was a known issue.

## How it showed

A bucket in which any key could delete was set with `--trust-policy`. A user deposited a file, retained it in compliance mode, and deleted its blob with her own keys.

## Cause

One flag did two things. It let a deployment use a server that cannot enforce the manual's policy, and it turned off every trial of users' keys. The manual's advice for such a server, to keep versions, was not checked.

## Fix

A user's keys are tried under `--trust-policy` too, but only for harm that lasts. After each try that the server accepts, her probe's first version must still be there.
At first it was enough that the probe had a version which she could not remove. The tests' server names a version even where it keeps none, so now only the effect counts.

To refuse only `retain` and vaults on such a store was the other option. That needs a rule in the cell, since any client can ask for a retention, and it would also refuse a store to which only root's mount has keys.

What remains is as without the flag: Ledgerline refuses to work with such keys, and cannot take them away. A user of a bucket with versions can still hide contents until an administrator brings them back.

## Cost

Users of a trusted bucket without versions are refused until it has them, or they work through root's mount. Each opening by a user makes about fifteen more requests, and leaves a probe for a sweep.

## Test

`TestATrustedPolicyLetsNoUserDestroyForGood`. `TestABucketInWhichAUserCanDestroyIsRefused` now expects the refusal of keys that can remove versions under the flag too.
