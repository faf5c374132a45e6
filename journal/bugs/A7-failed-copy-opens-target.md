# A7: a copy in which a file failed opened its private target

## How it showed

It was found by independent testing of the archive's commands on 5b613b91. Root's 0700 directory, which held another file, became 0755 and a user's when a quota or a full disk refused one file.

## Cause

Two counts of entries were compared, so each failure hid one name that was there.

## Fix

Names are compared, before anything is copied. A target that held only names of the original gets its attributes only if nothing failed.

## Cost

One look for each name in a target that exists.

## Test

In `client/archive`, and failing without the fix: `TestAFailedCopyLeavesASharedTargetItsMode`.

## Attacked

A second tester read the change, and ran the reproduction with and without its trigger. A resumed `put` whose source had lost a name found RB2.
