# RC3. A copy collected a held file in the store to which its original had moved

Found by independent testing of the fixes to the content store.

## How it showed

A stopped cluster's folder and its store were copied. The original started, held and verified a file, and moved to the copy of the store. The copy of the cluster was given that store too, with no warning, and its `collect` removed the held file's blob.

## Cause

The original's traces lay in the former store, since `store set` left none. The copy took the new store for its own, since it was apart from the former.

## Fix

Each `store set` that replaces or renews a store ends by leaving traces in it, as an opening does.

## Cost

One call and one empty object for each cell.

## Test

`blob.TestAHistoryIsNoticedInAStoreThatItHasOnlySet`.
