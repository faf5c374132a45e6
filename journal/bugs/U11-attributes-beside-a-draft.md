# U11: a close undoes another mount's mtime, and failed after its chown

## Who found it

Independent testing of the mount on 5b613b91.

## How it showed

An mtime that another mount set was replaced by that of an earlier, unsaved write. After another mount's `chown`, the close of one who had called `fchmod` gave `EPERM`, and her writes were dropped.

## Cause

A save always sends the draft's mtime, and sent the mode again as a user who no longer owned the file.

## Fix

Only the second half is fixed. A save that is not permitted leaves out the mode, and then the times.

## Cost

One or two more requests for such a save.

## What remains

The mtime. The mount must know whether it was set before or after the last write. Going by the cell's ctime was rejected on paper: any later `chmod` would let an earlier mtime
stand over new contents, which `rsync` would then miss. Asking the cell at each write would do, but writes would then wait while it is down. Neither was built.

## Test

`TestAChangeOfOwnerDropsNoWriteOfOneWhoHadSetTheMode` in `internal/tools/mount`. It fails on 5b613b91.
