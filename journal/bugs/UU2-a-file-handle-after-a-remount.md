# UU2: a file handle opened another file after a remount

## How it showed

It was found by trying the mount under an NFS server. The handle of a file that had been rewritten while it was open led, after a remount, to another such file.

## Cause

Such a file gets a node ID from a counter that begins again with each mount, and the generation was always 0.

## Fix

Each mount draws a generation, and gives it to every node. To give it only to the counted IDs would have kept some handles working by luck, but the directory may next have another cluster on it, with the same inode numbers.

## Cost

No handle outlasts a remount. Before, one did only if Linux had looked its file up again.

## Test

`TestAFileHandleOpensNoOtherFileAfterARemount`.
