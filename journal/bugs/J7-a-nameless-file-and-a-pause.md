# J7: saved contents of a file without a name were lost

## Who found it

Independent testing of the known issues on 5b613b91.

## How it showed

After a pause of 20 s, a `trash drop` and a `collect`, a large open file with no name could not be read. And `undelete` brought back a removed log without what was synced after its removal.

## Cause

One session held both the locks, which must end soon, and the handles. `undelete` went by the record of the last name.

## Fix

A second session, which lasts an hour, holds a handle for each file that needs one (`anchor.go`). `undelete` takes the contents from the record of the file's end. No rule changed.
Fetching a file when it loses its name was rejected on paper: it need not fit in `$TMPDIR`, and a paused mount does not hear of the removal.

## Cost

One more session and its keepalives for each mount. Two more writes to the cell for a large file that is opened read-write or on a mount that is not shared, and for a file that is saved without a name.
A killed mount's handles, and the removed files that they keep, count for an hour. A handle whose open was never answered stays until the unmount.

## What remains

A small file that has not been saved since it lost its name is still destroyed with its writer's session, which `fsync` and `close` report. Its saved contents are in the trash.

## Test

`TestANamelessFileOutlivesAPauseAndEndsWithItsClose` in `internal/tools/mount`. It fails without the fix.

## Attacked

On rules 7 its script passes, with and without its trigger. Truncating the nameless file found RI5.

Shared, read-only and users' mounts were paused beside `trash drop` and `collect`, and their sessions ended by `revoke`. Two cases lacked an anchor: [RJ3](RJ3-anchors-that-were-missing.md).
