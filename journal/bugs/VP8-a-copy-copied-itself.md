# VP8: put copied its own copy through a mount

## How it showed

`put home /backup`, with the archive mounted in `home`, went 256 directories deep. `get` into a mount beneath its source did the same.

## Cause

Neither knew its target when a mount showed it.

## Fix

A local directory is the target if it is on FUSE, has the target's inode number, and has a ctime between those of two reads of the cell, just before and after.
The number alone would do wrong when one archive is copied into another, since both count from 1. The list of mounts says nothing of which archive a mount shows.
`put` compares with the copies of all directories above, for bind mounts, and also leaves out a folder store.

## Test

`owncopy.sh` of `TestAnArchiveOnARealCell`, and `TestPutLeavesOutTheStoreThatItFills`.
