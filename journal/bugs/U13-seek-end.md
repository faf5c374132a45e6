# U13: `SEEK_END` gave the size from before a truncation

## Who found it

Independent testing of the mount on 5b613b91.

## How it showed

After another mount had emptied a log, a seek from the end gave the former size, and the next line was saved behind 9,000 zeros.

## Cause

The mount notified the kernel before it answered, so the kernel ignored the size in the answer. A seek goes by the kernel's own. A lock lowered only its own view.

## Fix

`readyForSize` answers only once the kernel is seen to have the size, and otherwise fails a seek with `ESTALE`. A lock gives the size to every view that has a writer.

## Cost

A `stat` or a seek on an open file that has shrunk costs a look through `/proc` and one more request from the kernel.

## Test

`TestASeekFromTheEndFollowsAnotherMountsTruncation` in `internal/tools/mount`. It fails on 5b613b91.

## Attacked

The change was read, and the case that first showed the bug passes, with and without its trigger.
Seeded random writes, appends, truncations, holes, mappings and locks were compared with a local file, on one mount and on two.
