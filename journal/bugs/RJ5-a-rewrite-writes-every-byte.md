# RJ5: a rewrite counted only where it differed

## Who found it

Independent testing of the fixes to the mount's contents, on 511f982f.

## How it showed

One mount rewrote a file with `O_TRUNC`. Another's earlier, unsaved write then replaced bytes to which the rewrite had given their old value.

## Cause

Neither a rewrite nor an append stored a list of writes, so a merge could not tell them apart.

## Fix

An append to a file that has contents stores a list. A save without one has written every byte.

Marking rewrites instead was rejected on paper. It misses `put`, and a rewrite that is saved in steps, as a shell's `>` is.

## Cost

Each save of an append reads and durably stores a small list. An unsaved write at an offset now conflicts with any rewrite, and with any save by a mount of 0.5.0, which merged those if the bytes allowed it. Four tests used a rewrite to change one byte, and now write that byte.

## Test

Two cases of `TestASavedWriteOfTheSameBytesIsNotOverwritten` in `internal/tools/mount`, seen to fail without the fix.

## Attacked

A rewrite in several saves still counted only in part: [RW2](RW2-a-rewrite-in-steps.md). Two mounts and one of 0.5.0 appended to a small and a large file beside `collect`, and lost nothing. So it was with 0.4.0 and a small file.
