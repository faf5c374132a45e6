# M12: an unlock succeeded although the changes under it were dropped

## How it showed

A mapping's write under a lock was dropped after somebody's `stat`. A plain write was dropped when a reader gave up an `flock` while the store was away.
Both times the writer's unlock returned 0.

## Cause

An unlock took the absence of a draft for success. And any unlock saved or dropped the draft, whoever had written it.

## Fix

Dropping a draft leaves the failure with the handle of each lock that guards writes, which is an exclusive one or a writer's. Giving such a lock up
returns it, whichever descriptor wrote. A reader's shared lock saves nothing. A reader's exclusive lock, as `flock(1)` takes for a program that
writes, tries to save and reports a failure, but drops nothing. That a `stat` no longer costs a mapping its write is part of [M6](M6-two-mappings.md).

## Cost

An unlock may report that another process's changes to the file were dropped, since a machine has one draft. If the save at a reader's unlock fails, the
draft may be saved later outside that lock, though never over a write that it has not seen.

## Test

`TestAnUnlockReportsChangesThatWereDroppedUnderIt` and `TestAReadersUnlockDropsNothing` in `internal/tools/mount`. Both fail without the fix.

## Attacked

Broken in two ways, and mended. An unlock still returned 0 if the draft was dropped by its last writer's release, under a lock as `flock(1)` takes it.
So it did if a process had taken its `fcntl` lock again through another descriptor. `TestAnUnlockReportsChangesThatAReleaseDropped` and
`TestALockThatMovesToAnotherDescriptorStillReportsWhatWasDropped` failed before.

A third reader read the later change, and by reading found nothing.
