# H2: refused saves filled the store

## Who found it

Independent testing on 5b613b91.

## How it showed

A user with a quota of 1 MiB repeated an `fsync` that gave `ENOSPC`, until nobody could save.

## Cause

Each try stored a blob. The file kept its version, so `collect` took them all for saves on their way.

## Fix

`Store.Withdraw` removes a blob whose save the cell has turned down. The mount, `put`, `undelete` and `pointAtCopy` call it. A draft that has outgrown its quota is kept in `$TMPDIR`, and not streamed.
Failing that write instead would have had the `close` save the part before it over the former contents.

## Cost

One more read of the cell for each draft of 8 MiB or more.

## What remains

One copy takes room while its save is tried. A blob whose save is in doubt, or was never judged, stays until its file changes. So do those that 0.5.0 has left.

## Test

`TestWhatAQuotaRefusesTakesNoRoomInTheStore`. It fails without the fix.

## Attacked

A streamed draft in a folder was refused twice, and saved whole once the quota had room. A draft that is over its quota and too large for `$TMPDIR` had its write fail, even if room was freed before the close: [RP4](RP4-a-draft-beyond-its-quota.md).
