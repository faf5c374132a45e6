# KN9: a killed `put` left a symlink locked with the wrong time and owner

## Who found it

It was known from the design of [`put`'s deposits](../put-says-whole.md).

## How it showed

In a test: the cell refuses the attributes of a symlink or a FIFO and takes its rename, and `put` dies before it has repeated them.

## Cause

The rename called the entry whole in the same frame, and no guard makes it fail with the write before it.

## Fix

That rename leaves it a part. Once all its attributes are confirmed, a second frame renames it aside and back, and the way back calls it whole.

Sending the one rename later would be simpler, but a hold in between would freeze the entry under its partial name. Now such a hold leaves a part under its own name, and `put` names it.

## Cost

Two more writes and one more round for each new symlink, FIFO or device in a vault.

## Test

`TestAKillAfterRefusedAttributesLocksNoWrongOnes`.
