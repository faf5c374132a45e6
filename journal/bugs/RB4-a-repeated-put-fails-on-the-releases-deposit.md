# RB4: a repeated `put` failed on what 0.5.0 had deposited

## How it showed

It was found by independent testing of the fixes to the archive's commands. A user's unchanged tree in a setgid vault gave `RETAINED` for each file, on every run.

## Cause

Since the fix of A16, `put` wanted another group or a narrower mode than 0.5.0 had given, and a locked file can get neither.

## Fix

For a user, a copy that is locked or another's does if it has the original's mode and time, whatever its group.

## Cost

`put` does not tell her that such a file has its directory's group.

## Test

In `client/archive`, and failing without the fix: `TestAUsersLockedCopyMayHaveAnotherGroup`.
