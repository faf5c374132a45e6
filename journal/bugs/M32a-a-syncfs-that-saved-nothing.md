# M32a: `syncfs` succeeded and saved nothing on most mounts

## Who found it

It was a listed limit. A review of the limits on 5b613b91 found that it bound only the design.

## How it showed

After a `write` and a `syncfs` on a mount without a loop device, another mount read the old contents.

## Cause

Linux sends such a mount no request.

## Fix

It saves each change before that returns, unless it has `--ignore-syncfs`.

## Cost

Much speed and room, large files, writable mappings, and the switch of a whole file in one step: see [the decision](../a-mount-that-hears-no-syncfs.md).

## Test

`TestSyncfsSavesOpenFilesWithoutALoopDevice`, and the rest of `writethrough_test.go`.

## Attacked

The README's walk-through, `rsync`, `cp -a`, `tar`, `copy2`, git, gcc, SQLite, `flock`, quotas and vaults, on root's mounts without a loop device. Also four appenders on two such mounts, while nodes and mounts were killed and paused.
That found RL1, RL2, RL3 and RL7, which are fixed. `copy2` still stops at 11 MiB, and SQLite's WAL mode fails. No ordinary user's mount was tried, for want of access to `/dev/fuse`.
