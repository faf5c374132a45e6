# U10: an append beside another mount's needed room for the whole file

## Who found it

Independent testing of the mount on 5b613b91.

## How it showed

With 16 MiB of `$TMPDIR`, a line that was appended to a log of 40 MiB was dropped with `ENOSPC`, and readers could not open the file.

## Cause

A merge always made a local copy of the newer version.

## Fix

It appends as a write does, and so streams if there is no room.

## Cost

Each such merge sends the file to the store again.

## What remains

A draft that was written in the middle needs room for both versions during a merge. Without it an `open` or a `stat` fails too, since it could show neither the other's save nor this machine's writes.

## Test

`TestAnAppendBesideAnotherMountsNeedsNoRoomForTheFile` in `internal/tools/mount`. It fails without the fix.

## Attacked

A log of 40 MiB that had a list of writes was merged twice and saved twice, with a bucket and 16 MiB of `$TMPDIR`. It was right, and no staged object was left.
