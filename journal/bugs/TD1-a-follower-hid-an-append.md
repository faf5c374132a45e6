# TD1: a follower let a write undo another mount's append

## Who found it

Independent testing of the mount against a local disk, on 1bceb6ac.

## How it showed

After another process had read on into an append, a descriptor that had not seen it could overwrite it or cut it off, with no error.

## Cause

`followAppends` moved the view on with no record for its writers. So did `admit`, for an open through `/proc`.

## Fix

Both add what has changed to each writer's unseen bytes. A view otherwise moves on for a lock, for a draft, or when nobody who reads it can write.

## Cost

Such a descriptor gets `ESTALE` until it has read those bytes, or the file is locked.

## Test

`TestAnothersReadLetsNoWriterUndoWhatItHasNotSeen`. It fails without the fix.

## Attacked

A descriptor that only writes had the same bug: [RP2](RP2-a-follower-of-a-write-only-descriptor.md).
