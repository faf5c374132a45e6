# UU3: put accepted a bag that failed one of its manifests

## How it showed

A file was damaged before a SHA-256 manifest was added beside the depositor's MD5. `put --manifest BAG` exited 0.

## Cause

Only the strongest payload manifest was read.

## Fix

[The whole bag is checked first](../checking-a-bag.md). A second `--manifest` used to displace the first in silence, and is now refused.

## Test

`TestNothingOfABadBagIsDeposited` and `TestEveryFormOfBagIsDeposited` in `client/archive`.
