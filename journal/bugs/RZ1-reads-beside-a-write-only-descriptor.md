# RZ1 and RZ2: reads beside a write-only descriptor were slow, and some did not count

## Who found it

Independent testing of the fix of [RW1](RW1-what-frees-a-descriptor.md), on 47c7dbae.

## How it showed

- RZ1: 1000 reads cost the mount 7.9 s of CPU, where 0.5.0 needs 0.06 s. The process had 900 descriptors, and an appender whose thread had ended. Beside 32 live appenders they cost 1.4 s.
- RZ2: a process read from pages that a stranger had fetched. After an `fsync`, its write-only descriptor overwrote another mount's later save with no error.

## Cause

Each read looked in `/proc` for each write-only handle, to decide whether to record it. But the mount hears of no read that the kernel's pages answer.

## Fix

Anybody's read counts as one that the handle's process may have made, as for a handle that reads. `/proc` is asked only if a read shows unseen bytes.
A reader's descriptors are gone through once, and again after each write-only open.

## Cost

A write-only descriptor's `fsync` no longer lets it overwrite another mount's bytes if a stranger has read there. Its process must read them, or take a lock.

## Test

`TestAReadDoesNotGoThroughAllDescriptorsOfItsProcess` and `TestASyncDoesNotForgetAReadFromAStrangersPages` in `internal/tools/mount`.
