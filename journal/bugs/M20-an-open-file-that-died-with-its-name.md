# M20: an open file did not always outlive its name

## How it showed

After `collect`, reading gave `ESTALE` if the `open` had raced with a rename over the name, or if the mount had lost its session before the name went.

## Cause

In both cases the cell had no handle for the file. The racing open counted as having come first, and a handle was opened again only when a request needed it, which a reader's never does.

## Fix

An open that gets no handle fetches the contents before it succeeds, and otherwise gives `ESTALE`, on which the kernel walks the path again. When a session is lost,
the mount opens every file again in a new one, and keeps trying while the cell refuses.

## Cost

One voted write for each open file after a lost session. A file that is removed between the loss and that write is still destroyed, and so is one whose user may no longer open it.

## Test

`TestAReaderKeepsItsFileThroughALostSession` and `TestAFileThatIsRemovedAsItIsOpenedOutlivesACollection` in `internal/tools/mount`. Both fail without the fix.
`TestAFileThatIsRemovedAndCollectedAsItIsOpenedIsNotFound` covers the open that comes too late.

## Attacked

A second reader ran the original reproduction, which passes, and found no other way to the same harm by reading.
