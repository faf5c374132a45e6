# TB2: a write under a lost lock was saved later

## Who found it

Independent testing of mounts on several cells and buckets, on 5b613b91.

## How it showed

A mount was cut off, a `close` failed, and the program gave up its lock. The append was saved when the link returned, under the next holder's lock.

## Cause

The release was still trying to save. `forgetLostLeases` passed over a file with no open writer, and forgot the lease that would have stopped it.

## Fix

It also waits for, and drops, a draft that has no writer left.

## Cost

Giving up a lost lock may wait for such a release, for as long as that waits for the cell.

## What remains

By the code, another thread's change of a name that is still being tried when the lock is given up can take effect afterwards. So can a release's save after a lock on another file was given up normally.

## Test

`TestAReleaseSavesNothingThatWasWrittenUnderALostLock` in `internal/tools/mount`. It fails on 5b613b91.

## Attacked

The change was read, and the case that first showed the bug passes, with and without its trigger.
