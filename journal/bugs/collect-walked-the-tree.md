# Each collection took a round for every directory

## How it showed

`TestCollectorNeverTakesMovedForGone` ran out of time on a crowded machine.

## Cause

Whenever it had a blob to remove, `collect` walked the whole tree, one listing after another. In that test those are over 256 in a chain, and a deep one is sent twice.
The walk spared a blob whose locator some other inode had, in case a restore had reused the numbers.

## Fix

[The lineage](R18c-collect-in-another-history.md) vouches for the numbers, and no other inode can read such a blob. So only `collect --accept-loss` still walks.

## Cost

A locator that was copied to another file, where it was never readable, no longer keeps its blob. `blob.TestCollect` demanded that, and now does so of `--accept-loss`.

## Test

`blob.TestACollectionWalksNoTree`.
