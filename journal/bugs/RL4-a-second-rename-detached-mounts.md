# RL4: a second rename detached what was renamed

## Who found it

Independent testing of the fixes to the mount's names, rights and `syncfs`.

## How it showed

One thread renamed a directory twice, and a tmpfs beneath it was unmounted. `/proc` showed an open file that was renamed twice as deleted.

## Cause

The fix of U3 took the mount's own first rename for another client's, and refused a lookup. Linux then dropped that name from its tree.

## Fix

A sighting does not count if this mount has removed its name since. That held only for callers outside the PID namespace.

## Cost

The mount remembers up to 131,072 names that it has removed.

## Test

`TestASecondRenameLeavesAnOpenFileItsName`.
