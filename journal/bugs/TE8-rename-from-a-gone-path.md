# TE8: a rename took a file from a path that was gone

Found by independent testing of clients and several cells on 1bceb6ac.

## How it showed

A rename of `notes...txt`, or to a top-level name, succeeded after its directory had been renamed.

## Cause

The client took any two dots for `..`. For such paths, and at the top, it turned directories into numbers a round trip before the write.

## Fix

Only a whole component counts. The client reads where a path leads, but still sends the path, unless it passes the root by a symlink or has `..`. A top-level entry is named by its path too, with a guard or a second read of its home.

## Cost, and what remains

A read of a top-level entry that follows no symlink costs one more read, but for `Stat` and `List`.

## Test

`TestNoRequestActsOnAPathThatIsGone`.

## Attacked

The change was read, and the case was run again with and without its trigger.
