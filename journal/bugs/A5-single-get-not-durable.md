# A5: `get` of one file was not durable when it exited 0

## How it showed

It was found by independent testing of the archive's commands on 5b613b91. After a power cut the folder held only the partial file.

## Cause

Nothing was synced after the rename.

## Fix

Every `get` ends by syncing the target's file system, which covers a lone symlink and new folders above it. So is each other file system that is mounted within a target.

## Cost

A `get` of one file waits for all that is unwritten on its file system.

## Test

In `client/archive`, and failing without the fix: `TestGetSyncsContentsBeforeTheirNameAndThatBeforeItEnds`.

## Attacked

A second tester read the change, and ran the reproduction with and without its trigger. No other case was tried.
