# SD14: a vault locks a mapping whose killed worker nothing shows

## Who found it

Independent testing of the fixes of CLI5 and J85.

## How it showed

A program mapped a deposit, closed it and forked a worker, which was killed before it wrote. The program filled its own half and exited. The vault locked the file, also in 0.7.0.

## Cause

Linux tells the mount of no fork, and sends nothing at the death of a process with no descriptor while no page is dirty. By the code, an orphan that writes only to pages which are in memory is missed too.

## Fix

None was tried. Looking for heirs at intervals would find workers that live long enough. Linux's process events would show all, but only to root's mount.

## Test

The known test `TestAVaultLocksNoPartWhoseWorkerIsKilledBeforeAnyPageComes` in `internal/front/mount`.
