# A25: a power cut during `get` left files of zeros under their real names

## How it showed

It was found by independent testing of the archive's commands on 5b613b91. On ext4, 20 files had their names, sizes and times, and only zeros. A resume with `--trust-times` exited 0.

## Cause

A tree's files were renamed unsynced.

## Fix

Each file is synced before it is named. See [how a copy gets its name](../naming-a-copy.md).

## Cost

`get` of small files takes two to three times as long.

## Test

In `client/archive`, and failing without the fix: `TestGetSyncsContentsBeforeTheirNameAndThatBeforeItEnds`.

## Attacked

A second tester read the change, and ran the reproduction with and without its trigger. No other case was tried.
