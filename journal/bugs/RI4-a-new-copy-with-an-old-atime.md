# RI4: `undelete` took a new copy for an overwritten file

## How it showed

Independent testing of the redesigned `undelete` found it. A file with an old atime and a recent mtime was `put` since the time. `undelete --since` brought everything back, but named that file and exited 1.

## Cause

Where numbers do not tell a file's age, its atime does. A recent mtime without a record then suggests Y18, and no user's view of the trash was trusted to be whole.

## Fix

On rules 7 a user's view is trusted for her own file, if it has one name, or has no record and all its names in the tree.

Under rules 8 the file itself shows that it was never overwritten, which ends the rest. See [the design](../undelete-and-missing-records.md).

## Cost

Until that switch the false alarm stays for a time more than a period ago, and for a user with another's file or one that may have a link outside the tree. No node has a time of birth, and silence there would bring Y18 back.

## Test

In `client/archive`, and failing without the fix: `TestAUsersNewCopyWithAnOldAtimeLacksNoRecord` and `TestAUsersNewLinkedCopyWithAnOldAtimeFailsNoUndelete`.
`TestANewCopyWithAnOldAtimeAndALinkOutsideFailsNoUndelete` is for rules 8.
