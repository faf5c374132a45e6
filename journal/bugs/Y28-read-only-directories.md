# Y28: a user's `undelete` left her read-only directories writable

## How it showed

Independent testing of the trash on 5b613b91 found it. Each 0555 directory above a file that came back was 0755 afterwards.

## Cause

All on the way were opened, and only new ones were finished.

## Fix

Only one that gets a name is opened, by a write that also marks it. The run closes it again, or else the next one does.

## Cost

After a killed run, its atime becomes its mtime.

## Test

In `client/archive`, and failing without the fix: `TestAUsersReadOnlyDirectoriesStaySo`.

## Attacked

On rules 7 its script passes, with and without its trigger.
