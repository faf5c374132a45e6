# K31: a full disk was taken for a crash, and a node synced deleted files

## How it showed

Both were known from reading. An engine that panics on a full disk, or hides the error, had its store reported as damaged after three starts.
A node whose log files were deleted under it went on acknowledging what it synced to them.

## Cause

The warden knew of a full disk only from the node's exit status. It noticed a deletion only if that took its own file too.

## Fix

A crash with under 64 MiB or no inodes left counts as a failure of the disk, and so gets about a minute to heal. A sync of a log fails once its file has no name.

This is only a part of K31. A deletion of an engine's files, or of a log's older segments, still goes unseen until the next start.
That is K31a. `wal.TestNoSyncSucceedsOnceAnOlderSegmentIsDeleted` shows it for a log, and is expected to fail. For the engines it is known by reading.

Damage to a format marker is cured in three variants: `variant.TestOneDamagedByteMakesNoStoreForeign` flips a bit in each of the first 32 bytes of every file of a small store.
Pebble was [cured later](K31-pebbles-format-file.md).

## Cost

One `statx` after each sync of a log.

## Test

`warden.TestCrashesOnAFullDiskAreNotDamage` and `disk.TestASyncOfADeletedFileFails`. Both fail without the fix.

## Attacked

A second reader saw both tests fail without their fixes, and pass under the race detector on busy cores. By reading, nothing new was found.

## Older segments (K31a)

Each sync of a log now also looks at four of its older segments, in turn. Looking at all would add a `statx` for each 16 MB of log to every sync. A timer would need a change in each of the log's three users.

For the stores, the host cannot tell another's deletion from an engine's own, so `Store.Apply` must now notice one within four calls. Each variant does that in its own way, and
`variant.TestAStoreNoticesThatAFileOfItsWasDeletedReplacedOrShortened` deletes each file in turn. It cannot fail for a store whose `Close` writes the records again, so that variant has a test of its own.
Reopening a copy of the live folder would show that too, but such a copy is not atomic. A file that is truncated or replaced is damage of another kind, which checksums and audits find.
