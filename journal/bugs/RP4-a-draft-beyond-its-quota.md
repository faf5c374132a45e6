# RP4: a write failed although its quota had room by the close

## Who found it

Independent testing of the fix of [H2](H2-refused-saves.md).

## How it showed

A large file was over its quota while it was written, and `$TMPDIR` was small. The write fell short.

## Cause

Since H2, a draft that had outgrown its quota was never streamed.

## Fix

Once `$TMPDIR` is full it is streamed after all, for as long as it is no larger than the whole quota. So an endless write still cannot fill the store.

## Cost

While it is open, each such file can take as much of the store as its volume's quota.

## Test

`TestALargeFileNeedsNoScratchIfItsQuotaHasRoomByItsClose`. It fails without the fix.

## Attacked

The change was only read. Nothing was found.
