# S23: a deep tree made `hold -r` and `rm -r` take gigabytes

## How it showed

For 3,000 levels, each command took 2.2 GiB.

## Cause

Each level of the walk kept its whole path, which grows with the square of the depth.

## Fix

A level keeps its name and its parent. A path is spelt out only to be printed.

No request reaches anything deeper than 256 levels, and renames can push a tree below that. A bound in the rules would need a height in every directory. So the only way to such
entries is to move a directory above them, and `rm -r`, `hold -r` and `retain -r` now do that themselves. A directory at depth 256 that has entries goes into the highest directory of the
command's tree that takes it, as `too-deep-…`, and is dealt with there. No more than 256 listings are ever in hand. `collect` keeps the blobs of files that are too deep.

## Cost

`hold -r` and `retain -r` rename such a directory for good, and say so. No entry in it had a path that worked.
If it cannot be moved, as when it is locked, the command names the paths and fails with `LOOP`. Nobody can change what is in it meanwhile, but whoever can move a directory above it can bring it back.

## Test

`TestADeepTreeCostsAWalkLittleMemory` in `cmd/ledgerline`, which fails without the fix. For the depth, `TestRecursiveCommandsGetThroughATreeOfAnyDepth` there,
and `TestADeepTreeIsHeldAndRemovedInLittleMemory` on real processes.

## Attacked

The reproduction passes. It demands that `hold -r` succeed, which nothing but the move can bring about.

The move took a directory out of a private one above it, to where everybody could read it. Whoever can rename a directory above both chooses the depth, and so could have an administrator do that.
It now stops beneath any directory that shields it (`TestARecursiveCommandTakesNothingOutOfAPrivateDirectory`).

**Open:** a hold moves evidence (S23a, `TestAHoldMovesNothing`). Where the directory cannot be moved, since it is shielded or locked, the commands fail with `LOOP` (S23b, `TestAHoldReachesADeepTreeInAPrivateDirectory`).

## Why rules 5 do not bound the depth

To refuse the rename, a cell must know the height of the directory that moves. Every `Mkdir` and `Rename` would have to keep that in each directory above, and it is unknown for the trees that exist.
A limit on the target's depth alone bounds nothing, since a tree can be sunk one level at a time at its top.
