# RG1: a file that kept being replaced could not be opened, leased or changed

Found by independent testing of the fix of G3, which brought it.

## How it showed

With two cells, a mount replaced a file five times a second. A client 200 ms away got `OUTCOME_UNKNOWN` for `lease hold` and `xattr set` of it, on a healthy cluster.

## Cause

Every try was guarded by the inode that a look had found a round trip earlier. A request that its caller had numbered failed after a single replacement, since the cell kept the refusal.

## Fix

Only the first try is guarded, and none of a numbered request. The second looks again, and then goes by path. If its reply shows a root after all, the write goes on to the one root.
A handle or lease on another cell's root is given back first, and the caller never sees it.

## Cost, and what remains

It takes a path that changes twice within one request, the second time into a link to the root, to reach one cell's root first. A client that dies just then leaves the change in one cell, as in any change of the root.
An extended attribute that is set so also stays on that cell's root, where no client reads it.

## Test

`TestAFileThatKeepsBeingReplacedCanBeOpenedLeasedAndChanged`. `TestAPathThatKeepsChangingAndEndsAtTheRootReachesTheOneRoot` keeps G3 fixed on the new way.
