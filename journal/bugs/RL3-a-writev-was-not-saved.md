# RL3: the end of a `writev` was not saved by `syncfs`

## Who found it

Independent testing of the fixes to the mount's names, rights and `syncfs`.

## How it showed

On a mount that hears no `syncfs`, 2,048 of 4,096 bytes in 512 pieces outlived a kill, although the write and a `syncfs` had succeeded.

## Cause

A short request was taken for the last of its call, but Linux also parts a call after 256 pieces. The true last one was then taken for the first of another.

## Fix

Each part is counted against the length that `/proc` shows, or against the caller's limit on a file's size if that comes first.

## Cost

One read of `/proc` for each write, beside its save.

## Test

`TestAWriteOfManyPiecesIsSavedWhole`. The limit on the size has none.
