# Q5 and J19: another descriptor's lock gave a reader parts of two versions

## Who found it

Independent testing of every promise on 5b613b91.

## How it showed

A reader was halfway through a file that another mount rewrote. A shared `flock` by another process moved it on, with no error.

## Cause

A lock, a write and an open by no name move every view, since any descriptor may be working for the holder.

## Fix

A descriptor that reads on from where it was gets `ESTALE`, if what it has read has changed (`pass.go`). Leaving it its version was rejected: one that does work for the holder would read stale bytes with no error.

Wrong guess: that this should hold after every lock. `TestLockedWritesOfEveryKindBesideOnlookers` demands that a reader gets no error while several machines change a file in place, and a local disk gives none. So that case is left out.

## Cost

Such a lock compares what was read with the newer version. Each open for reading looks up its process in `/proc`. A program that locks through one descriptor with `flock`, and reads on through another with no seek, can get `ESTALE`.

## What remains

A mapping has no position, and `pread` shows a pass only if it is long. The manual lists these cases, and two more.

## Test

`TestAReaderNeverReadsOnIntoAnotherVersion` in `internal/tools/mount`. It fails without the fix.

## Attacked

Locks, opens through `/dev/fd`, SQLite on two mounts and `tail -f` were tried. The last was refused: [RJ8](RJ8-tail-and-a-rewritten-log.md).
