# RO2: a rename with no guard got `VERSION_MISMATCH`

Found by independent testing of the fixes for several cells.

## How it showed

Sixteen gRPC writers with no session replaced one top-level file. 158 of 400 renames got that code.

## Cause

After eight lost races, the gateway passed on the failure of a guard that it had added itself.

## Fix

It tries 64 more times, and then answers `OVERLOADED`, which truly says that the write did not run. It passes on `VERSION_MISMATCH` only if the client gave a guard, and two checks in a row read the same.

## Cost, and what remains

Before rules 7, such renames are slow under contention. Under them, only a new forward makes one lose a race ([TE7](TE7-moved-forward.md)).

## Test

`TestARenameWithNoSessionNeverFailsAGuardThatItDidNotGive`.
