# U7: after a pause, a file that had changed its owner lost its writes

## Who found it

Independent testing of the mount on 5b613b91.

## How it showed

A user's log was given to root while it was open. After a lost session, its `fsync` and `close` gave `EACCES`.

## Cause

The file was opened again as the user, by its present owner and mode.

## Fix

A shared mount always opens it again as root, since Linux has had the descriptor open throughout.

## Cost

None.

## What remains

A mount that is not shared has only its certificate's rights, and still gives `EACCES`.

## Test

`TestAFileThatChangedItsOwnerIsSavedAfterAPause` in `internal/tools/mount`. It fails without the fix.

## Attacked

The change was read, and the reproduction passes with and without its trigger.
