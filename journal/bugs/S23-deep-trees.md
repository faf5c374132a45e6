# S23: a deep tree made `hold -r` and `rm -r` take gigabytes

## How it showed

For 3,000 levels, each command took 2.2 GiB.

## Cause

Each level of the walk kept its whole path, which grows with the square of the depth.

## Fix

A level keeps its name and its parent. A path is spelt out only to be printed.

This is only the memory. Rules 4 reach nothing deeper than 256 levels, and renames can still push a tree below that. Both commands then name the path and fail with `LOOP`,
until somebody renames a directory above it to a shallower place. So a user can still keep such a tree from being held by `-r`, though not unnoticed.

## Cost

None.

## Test

`TestADeepTreeCostsAWalkLittleMemory` in `cmd/ledgerline`, which fails without the fix.

## Attacked

Only by reading, and nothing was found in the paths' memory. A tree deeper than 256 still gives `LOOP`.
