# U4: a directory with files listed as empty

## Who found it

Independent testing of the mount on 5b613b91.

## How it showed

An `rmdir` raced another mount's rotation. The rotated directory then listed as empty, for as long as it was open.

## Cause

The `rmdir` went by name, and removed the new directory. Linux took the one that it had looked up for dead.

## Fix

`rmdir` sends that one as `IfInode`. A mismatch gives `ESTALE`, at which Linux looks again.

## Cost

A second mismatch in one call reaches the program as `ESTALE`.

## What remains

A rename over a directory had the same race ([TD4](TD4-a-rename-over-a-rotated-directory.md)).
The `rmdir` of a top-level directory in another cell is not guarded.

## Test

`TestAnRmdirBesideARotationLeavesTheOldDirectoryAlive` in `internal/tools/mount`. It fails on 5b613b91.

## Attacked

The change was read, and the case that first showed the bug passes, with and without its trigger.
