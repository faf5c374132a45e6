# RA2: a user could not bring back a name of her own file

## How it showed

Independent testing of the fix of Y12 found it, and that fix brought it. Her file had a large attribute, and a second name in root's private directory. She removed her name, and `undelete` gave `ACCESS_DENIED`.

## Cause

The gateway refused the large attributes of every live inode that the user could not reach.

## Fix

It shows them if the inode is hers, and has not changed since the record. They are then those that she could read at the time. After a later change an administrator must bring the name back, since the attributes may be new.

## Cost

One more read in that case.

## Test

`TestAnOwnerBringsBackANameOfAnUnchangedFileThatIsOutOfHerReach` in `client/archive`.
