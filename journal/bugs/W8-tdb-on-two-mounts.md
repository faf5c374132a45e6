# W8: tdb on two mounts lost one writer's records

## Who found it

Independent testing with real programs on 5b613b91.

## How it showed

Two writers stored 40 records each through mappings, under locks on ranges. One writer's were all gone.

## Cause

A mapped page counted as written as a whole, so ranges in one page conflicted. tdb ignores an unlock's error, and the failed handle was granted more locks.

## Fix

Under a lock, only the bytes that a mapping changed count as written. A handle that has had a conflict gets no exclusive lock.

## Cost

That of [U5](U5-a-mapping-that-conflicted-with-nothing.md). Beyond 8,192 separate ranges in one draft, whole pages count again.

## Test

`TestMappingsOnTwoMountsShareAPageUnderLocksOnRanges`, `TestAFailedMappingGetsNoLockToWriteUnder` in `internal/tools/mount`. Each fails on 5b613b91.

## Attacked

The change was read, and the case that first showed the bug passes, with and without its trigger.
Seeded random writes, appends, truncations, holes, mappings and locks were compared with a local file, on one mount and on two. Further cases found RE1.
