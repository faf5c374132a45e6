# RB6: `put` gave its attributes to what was saved meanwhile

## How it showed

It was found by independent testing of the fixes to the archive's commands. While `put` compared a file, a mount made the copy private and saved other contents in it. `put` said "unchanged", and gave those its own time and mode 0644, as in 0.5.0.

## Cause

The writes that bring a kept file's attributes up to date had no guard.

## Fix

Each is guarded by name, inode and version. After a mismatch `put` looks again, and goes on only if the contents are still the same.

## Cost

None.

## Test

In `client/archive`, and failing without the fix: `TestPutGivesNoAttributesToWhatWasSavedMeanwhile`.
