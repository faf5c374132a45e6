# RJ1: another mount's chown dropped the times that a writer had set

## Who found it

Independent testing of the fixes to the mount's contents, on 511f982f.

## How it showed

A user wrote a file and set its times, as `cp -p` does. Another mount changed the owner. Her close succeeded, and the file had the present time.

## Cause

A save that was not permitted left out the times, and only an mtime that the cell already had was put back.

## Fix

A shared mount sets every time that the save has left out, as root. The caller's right was checked when she set it.

## Cost

One more write for such a save. A mount that is not shared has no right to make it, as the manual says of the mtime.

## Test

`TestAChangeOfOwnerDropsNoTimeThatTheWriterHadSet` in `internal/tools/mount`, seen to fail without the fix.
