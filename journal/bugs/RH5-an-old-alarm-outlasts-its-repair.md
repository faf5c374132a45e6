# RH5: an alarm of 0.5.0 outlasted its repair

## How it showed

It was found by independent testing of the fixes to `verify`. Files that 0.5.0 had only counted stayed in the alarm after a run of the same path had repaired them all.

## Cause

Only a run of `/` could end a bare count.

## Fix

The count keeps the path beneath which it was found. A whole run that covers that path, and repairs at least as many files that were not in the set, ends it. Any covering run would not do, since a file may have been moved away.

## Cost

After a repair by other means, or in several runs, it still takes a run of `/`.

## Test

Failing without the fix: `TestFilesThatWereOnlyCountedLeaveWhenAsManyAreRepaired`, in `client/archive`.
