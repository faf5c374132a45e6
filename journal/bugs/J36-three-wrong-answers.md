# J36: an offset after an append, a size after a failed close, and a position in a listing

## Who found it

Independent testing of the known issues on 5b613b91.

## How it showed

After another mount's append, a synced append left an offset inside the other's record. After a close had failed, `stat` showed the unsaved size. And `seekdir` skipped names in a listing of 70,000.

## Cause

Linux sets the offset from the size that it knew. The draft is dropped by the release, which comes after the close. A listing kept only its latest names.

## Fix

A `stat` and an `open` wait for the release after a failed close. A listing keeps its older names in `$TMPDIR` (`shelf.go`).

## Cost

Such a call waits half a second if the close was not the last. A long listing takes room for its names.

## What remains

The offset is open, and we see no fix. Linux chooses it before it sends any request, adds the count of the reply, and answers `lseek(fd, 0, SEEK_CUR)` without asking. No notification sets it.
The right offset is known only at the save, after the write has returned. Failing that save would break the promise that appends go after the other's. Under a lock the offset is right.

If the release takes over half a second for its own try to save, `stat` shows the unsaved size until that has failed.

## Test

`TestAStatAfterAFailedCloseShowsWhatIsSaved` in `internal/tools/mount`. It fails without the fix. `TestAListingKeepsABoundedNumberOfNames` and `TestALongListingKeepsItsPositionsWhenItIsReadAgain` cover the listing.

## Attacked

The reproduction shows only the offset, which is open.
A [later attack](../limits-attacked.md#j36-the-offset-after-an-append) found that a mount could mend it during an `fsync`, though not before.

## Why a correction at `fsync` is no fix

It would be unsafe. `fsync` moves no offset on any file system, so programs keep their own count across it. Linux has no compare-and-seek either: between the mount's look and its seek, another thread or a child that shares the descriptor may read or seek, and would then read the wrong bytes.
The descriptor's number may also be closed and used again meanwhile, and the seek waits for the offset's lock, which a write that is waiting for the mount may hold.

It would not be right either. The offset stays wrong from the write to the `fsync`, and for good without one. `pidfd_getfd` needs the right to trace the caller, which Yama or a PID namespace commonly denies to a user's mount.
One program would then get different offsets on different machines. It was not built, and no other way to the offset is known.
