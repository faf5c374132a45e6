# A4: one `get` gave its name to another's short file

## How it showed

It was found by independent testing of the archive's commands on 5b613b91. Of two runs to one target, the first exited 0 with 65,536 of 3,221,225,472 bytes under the real name.

## Cause

All runs removed and renamed one partial name.

## Fix

A run locks its partial file, removes only unlocked ones, and checks that the name still leads to its own before it renames. A second run takes another partial name.

## Cost

A fifth run at once fails for that file.

## Test

In `client/archive`, and failing without the fix: `TestTwoGetsToOneTargetBothEndWithAWholeFile`.

## Attacked

A second tester read the change, and ran the reproduction with and without its trigger. Four runs fetched one tree of linked files at once.
