# CLI5: a vault locked a killed program's half-filled mapping

## Who found it

Independent testing of the clients and connectors on 1270936f.

## How it showed

A program mapped a file, closed it, filled half and was killed. The vault locked the file if a child closed an inherited descriptor later, or if `mprotect` had made the mapping writable. A SIGTERM or `umount -f` under a shell's loop locked a fragment too.

## Cause

Each close forgot the watched process without asking how it had fared. Only mappings that were writable at the close counted. A mount that ended did not take back the word of a copy's close.

## Fix

[Any sign of failure leaves a part](../deposits-in-the-mount.md#any-sign-of-failure-leaves-a-part).

## Cost

That entry has it.

## Test

`TestAVaultLocksNothingThatAKilledWriterLeaves` and `TestAMountThatEndsUnderAnUnseenWriterLeavesAPart` in `internal/front/mount`.
