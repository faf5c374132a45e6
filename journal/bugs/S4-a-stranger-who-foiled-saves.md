# S4, M9 and K11: a stranger made every save of a private file fail

## How it showed

A user with no right to a file sent an empty `SetAttr` in a loop, as `chown(-1, -1)` does. The owner's `close` gave `EIO`, the new contents were dropped, and the store gained up to 128 copies.

## Cause

The rules stamped the inode even when nothing was set, with no check of permission, and a mount saves only if the version has not moved.

## Fix

In the fourth version of the rules an empty `SetAttr` has no effect and no event. The mount did not change. Somebody who may write the file, or rename it, can still move its version.

## Cost

A `chown` that names no owner and no group leaves the ctime, as POSIX allows.

## Test

`TestAStrangerFoilsNoSave` in `internal/tools/mount` puts the stranger's request before every request of the save, in a plain directory and in a vault.
Its plain case fails with `EIO` on the earlier rules.

## Attacked

A second reader ran the original reproduction, which passes, and found no other way to the same harm by reading.
