# TK1: a forced unmount saved and locked half a file

## Who found it

Independent testing of the mount on a9c50f9f.

## How it showed

`umount -f` came during two copies. Both writers got errors, but one's half replaced a file's saved contents, and a vault locked the other's.

## Cause

An unmount drops the releases that Linux has not yet sent, so the mount released every handle that was left, which saves it. After a forced unmount those are still open.

## Fix

A file is left as by a mount that dies if a writer has not closed it since its last change. So is every file with a writer if the mount is still on its directory, which shows that it was busy. The mount then exits with an error.

## Cost

[SD1](SD1-a-forced-unmount-after-munmap.md).

## What remains

By reading: after `umount -f -l`, a writer that has closed a copy of its descriptor and made no call since counts as finished. Linux does not say which close is the last ([J85](J85-what-a-vault-cannot-tell.md)).

## Test

`TestAForcedUnmountSavesAndLocksNoOpenFile` in `internal/tools/mount`, seen to fail without the fix.
