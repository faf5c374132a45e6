# G3: a symlink to the root reached one cell's root

Found by independent testing of the Go client on 5b613b91.

## How it showed

With `/films/top -> /` in the second cell, `/` and `/films/top` each gave an exclusive lease on inode 1. A hold, mode or attribute that was set through the link reached only that cell.

## Cause

The client knew the root by the text of a path. `Direct` refuses a step from the root after a symlink, but not a path that ends there.

## Fix

A request that follows its last symlink first reads where the path leads (`client/follow.go`). If that is the root, it is routed as `/` is. Otherwise it is kept to what was read, since the path may change in between:

- A write that heeds `IfInode` is guarded by it, and tried again on a mismatch, as [RG1](RG1-replaced-paths.md) says.
- Any other request names a directory by its number.
- A read of a file, or of a feed, goes by path, and is believed unless a second look finds the root.
- A `Stat` is its own look.

Rejected by argument: to undo a write that proves to have met a root leaves it there if the client dies, and to append `/.` to the path serves only directories that may be searched.

## Cost, and what remains

With several cells, such a request costs one more round trip, and a file's attributes two.
A path that changes from a file to a link to the root and back, within one read of its attributes or usage, can still show another cell's root. A `Watch` that is sent just as a file becomes such a link watches that cell's root.

One voted rule would end all of these, and `follow.go` with them: *with `Direct`, a path that has followed a symlink and ends at the root is `LOOP`.*

## Test

`TestASymlinkToTheRootLeadsToTheOneRoot`, `TestAPathThatComesToLeadToTheRootGivesNoSecondLease`, and the second part of `TestSeveralCellsAnswerAsOneDoes`.

## Attacked

Its script passes with and without its trigger. Links to the root were also followed through mounts and commands, and with the first cell cut off. A file that kept being replaced showed [RG1](RG1-replaced-paths.md).
