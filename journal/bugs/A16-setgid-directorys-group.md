# A16: a user's `put` gave her private file to a setgid directory's group

## How it showed

It was found by independent testing of the archive's commands on 5b613b91. Her 0640 file of her primary group got the directory's, and a member of that fetched it.

## Cause

Only her further groups were looked at. And a copy that could not keep its group kept that group's bits, in `get` and `undelete` too.

## Fix

Her primary group counts, and a user's `get` keeps a group that she is in. Under another group, the group and the others each get only what both had.

## Cost

Such a copy of a 0640 file is 0600, and of a 0664 file 0644.

## Test

In `client/archive`, and failing without the fix: `TestACopyIsOpenToNoOtherGroup`.

## Attacked

A second tester read the change, and ran the reproduction with and without its trigger. A user's plain copies found RB3, and a deposit of 0.5.0 found RB4.
