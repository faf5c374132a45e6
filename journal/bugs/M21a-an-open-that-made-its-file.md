# M21a: an open that had made its file said that it had changed nothing

## How it showed

In a stress run of three mounts, one was cut off. An `open` with `O_CREAT` and a write gave `EAGAIN`, and the file existed afterwards.

## Cause

On a shared mount the kernel asks for a new file's attributes within the `open` that made it. If the cell refuses that read, its error is the call's.

## Fix

While the descriptor that made a file is open, a refused request for its attributes gives `EIO`, which says that the call may have taken effect.

## Cost

A `stat` of such a file gives `EIO` for `EAGAIN` in an outage.

## Test

`TestAnOpenThatMadeItsFileDoesNotSayThatItChangedNothing` in `internal/tools/mount`.

## Attacked

A reader of the last change ran the original reproduction of M21, which passes, and the new tests twelve times under the race detector on busy cores.
