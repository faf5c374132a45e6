# OPS10: `collect` took a running clone's contents

## Who found it

A known issue, for which independent testing of the operator's tools on 1270936f made a script.

## How it showed

A deployment's clone served its files through `mount --read-only`. The original removed a file, and its `collect` destroyed the contents.

## Cause

Since 0.7.0 a read-only mount left no trace in the store, to keep its help's word that it wrote nothing. So the original could not know of the clone. Readers of the audit log left none either.

## Fix

Whatever opens the store to read contents leaves its empty trace, if the store takes it. The help was changed instead: an empty object can be removed, and lost contents cannot be had back.

A clone that has never been able to write to the store still cannot be noticed ([why](../risky-defaults-of-the-store.md#collect-beside-an-unnoticed-clone)).

## Cost

One empty object for each cell when such a mount starts. A store that hangs on writes delays that start by 5 s.

## Test

`TestACloneThatHasOnlyOpenedTheStoreIsNoticed`.
