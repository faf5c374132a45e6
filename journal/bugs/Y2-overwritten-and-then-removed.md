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

## Attacked

On rules 7 its script passes, with and without its trigger. Files that were made since the time, rotated or renamed were tried, which found RI2. Random shell commands spoilt trees with links, and killed runs undid that beside `collect` while servers were killed and paused, also on a trash of 5b613b91. All contents, modes and owners came back.
