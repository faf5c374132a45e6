# J200: `fsync` succeeded for a destroyed file

## Who found it

Independent testing of the known issues on 5b613b91.

## How it showed

After a lost session, `fsync` and `close` of a nameless file returned 0 unless it had unsaved writes.

## Cause

A save with no draft returned before it looked at the handle.

## Fix

If the handle's session may have been lost, such a save asks the cell, and gives `ESTALE` if the file is gone.

## Cost

After 15 s with no keepalive, a writer's `close` with nothing to save waits for the cell, for up to 30 s.

## Test

`TestASyncedFileThatEndedWithItsSessionIsStale` in `internal/tools/mount`. It fails on 5b613b91.

## Attacked

The change was read, and the case that first showed the bug passes, with and without its trigger.
