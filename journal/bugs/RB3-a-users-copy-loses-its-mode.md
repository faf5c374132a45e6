# RB3: a user's copy lost its mode for no gain

## How it showed

It was found by independent testing of the fixes to the archive's commands. A user's `get` and `put` of files of another group made 0664 into 0644, and 0750 into 0700. Release 0.5.0 kept the modes.

## Cause

The fix of A16 narrowed the group's rights even where nobody else is in the copy's group.

## Fix

A group whose number is the owner's uid, other than 0, counts as private, and keeps the group's bits.

## Cost

Where such a group is shared after all, its members get those rights, as in 0.5.0 and with `cp -p`. Under any other group the mode is still narrowed.

## Test

In `client/archive`, and failing without the fix: `TestACopyInItsOwnersPrivateGroupKeepsItsMode`.
