# A cluster whose root was retained lost its contents in the upgrade

## How it showed

A cluster of commit 01824be was given retention, defaults, holds, hard links, a revocation and files written through a mount. This release refused its folder and changed nothing,
and the import brought every entry over. But the root had a compliance retention, so `store set` was refused, and no file could be read until the year 2200.

## Cause

A restored cluster must name its store in an attribute of the root, which a retention there locks.

## Fix

An import makes a compliance retention on the root itself one of governance, with the same end, and says so. It guards only the root's own mode, owner and attributes.
An administrator lifts it, names the store, and puts it back.

## Cost

Until then an administrator could change the root's attributes. No other inode's retention is altered.
The old cluster's blobs are still never collected. That loses nothing, and nothing shows that the old cluster has stopped.

## Test

`TestARealOldClusterIsRefusedUntouchedAndComesOverWhole` fails without the fix. Its archive holds the old cluster's folder, so it needs neither git nor a network.

## Attacked

**That fix shortened a compliance retention, until rules 5** (`TestAnImportShortensNoComplianceRetention`). An administrator of the new cluster can lift the root's retention for good, and then change the root's own mode, owner, times and attributes.
By the specification (§11) no entry beneath the root, and no default retention, depends on that lock. Without the fix no file's contents can be read, which is worse.
Both can be had only by a new rule: a lock on the root does not refuse an operator's write of the store's attribute.

`TestARealOldClusterIsRefusedUntouchedAndComesOverWhole` failed on a busy machine. With several cells, a client took every `LOOP` for a forward that had gone, and tried forty times, so a path that was too deep gave `OVERLOADED`.
It now sees that the path is too deep. `TestAPathThatIsTooDeepIsNotTriedAgain` fails without that.

## Rules 5 (I24a)

A lock on the root no longer refuses an operator's write of the store's attribute (SPEC §19.5; `spec/cases/19-attributes.txt`). An import starts on those rules, and now leaves the root as it is.
`TestAnImportShortensNoComplianceRetention` and `backup.TestAnImportKeepsTheRootsRetention` show that.
