# SD13: a vault locked a killed daemon's mapping

## Who found it

Independent testing of the fixes of CLI5 and J85.

## How it showed

A program mapped a deposit, closed it, forked and exited. Its child filled half and was killed. The vault locked the file, also in 0.7.0.

## Cause

The mount looked for a mapping's heirs among the children of those that it knew, and an orphan is none.

## Fix

When pages come, it also watches the last process to have faulted a page in, if that is a fork which has run no other program. [SD14](SD14-a-worker-that-nothing-shows.md) has what remains.

## Cost

Two more reads of `/proc` each time that the mount looks for heirs.

## Test

`TestADaemonsMappingIsLockedUnlessItIsKilled` in `internal/front/mount`.
