# M28: `open` with `O_CREAT` gave `ESTALE`

## How it showed

While three mounts made and removed one name, 1 to 2% of such calls failed.

## Cause

When another client had made the file first, the mount left the race to the kernel, which tries again only once.

## Fix

The mount looks the file up and opens it, and goes back to creating if it has gone, up to 64 times. It still leaves to the kernel what is no regular file, and
another user's file in a sticky directory, which `fs.protected_regular` may forbid. Those can still give `ESTALE` if the race is lost twice.

## Cost

The kernel takes such a file for one that it created, and tells inotify so.

## Test

`TestCreatingOpensANameThatComesAndGoes` in `internal/tools/mount`. It fails without the fix.

## Attacked

A second reader ran the original reproduction, which passes, and found no other way to the same harm by reading.
