# Y2: `undelete --since` brought back spoilt contents

## How it showed

Independent testing of the trash on 5b613b91 found it. Files were overwritten and then removed. They came back as overwritten, and the command exited 0.

## Cause

Records of overwrites counted only with `--replace`, and only under their own name.

## Fix

A name that has been removed since the time takes its first record of any kind, and a file that existed then takes the earliest record of its inode. See [the design](../undelete.md).

## Cost

None.

## Test

In `client/archive`, and failing without the fix: `TestAFileThatWasOverwrittenAndThenRemovedComesBackAsItWasAtTheTime`, `TestAnyHistoryIsUndoneByRunsThatAreKilledAndResumed`.
