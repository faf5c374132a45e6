# TB1: a pause of the first cell froze the root's attributes

## Who found it

Independent testing of mounts on several cells and buckets, on 5b613b91.

## How it showed

After a pause of 0.6 s, a mount never showed a change of the root's mode, owner or times.

## Cause

Another cell answered for the root. Its version has that cell's index in the high bits, so every later answer of the first looked older.

## Fix

The root's versions are compared only within one cell.

## Cost

None.

## What remains

While the first cell is slow, the mount still shows what the other answers.

## Test

`TestTheFirstCellsRootReplacesAnothers` in `internal/tools/mount`. It fails on 5b613b91.

## Attacked

The change was read, and the case that first showed the bug passes, with and without its trigger.
