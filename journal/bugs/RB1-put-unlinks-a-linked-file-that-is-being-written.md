# RB1: `put` took the names of a linked file that a mount was writing

## How it showed

It was found by independent testing of the fixes to the archive's commands. The original of a file with two names got another mode. A `put` with no slash exited 0, and a mount's append, whose `fsync` succeeded, was under neither name. Release 0.5.0 kept it.

## Cause

The fix of A17 deposited a new file whenever the attributes of a linked one differed.

## Fix

`hasSameNames` checks whether every name of the copy is a link of the one original in the tree. If so, the attributes are set in place. The cell's `Places` would be simpler, but is for administrators only.

## Cost

One more walk of the local tree, with its linked names in memory, in a run that meets such a file. A name that has really parted, or whose contents are lost, still gets a new inode, and a writer stays on the old one.

## Test

In `client/archive`, and failing without the fix: `TestALinkedCopyKeepsItsInodeWhenOnlyItsAttributesChange`.
