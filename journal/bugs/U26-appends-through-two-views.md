# U26: appended lines cut into each other after `: > log`

## Who found it

Independent testing of the mount on 5b613b91.

## How it showed

On one mount, 5 to 13 lines in a hundred were torn after an open with `O_TRUNC`.

## Cause

An append that had chosen its offset before the truncation left the kernel's size too large, so the name led to a second view. Each view has its own lock in the kernel, so parts of two writes took turns.

## Fix

A change through another view, and an open with `O_TRUNC`, wait as a save does ([U2](U2-torn-appends.md)). An append that lands elsewhere than the kernel thought has the right size given after it.

## Cost

That of U2, whenever the writer's view changes.

## Test

`TestNoAppendThroughAnotherViewComesBetweenThePartsOfOne`, `TestEmptyingALogLeavesNoPartOfALine` in `internal/tools/mount`. Each fails on 5b613b91.

## Attacked

The change was read, and the case that first showed the bug passes, with and without its trigger.
Seeded random writes, appends, truncations, holes, mappings and locks were compared with a local file, on one mount and on two.
