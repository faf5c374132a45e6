# TK2: a vault locked a part after a failed close

## Who found it

Independent testing of the mount on a9c50f9f.

## How it showed

In `{ cat one && cat two; } > deed`, the first `cat` failed at its close, in an outage. The shell's own close then saved that half, and the vault locked it.

## Cause

A failed `fsync` counted as a setback, but a failed `close` was taken for the last.

## Fix

Both count. A file counts as a deposit while the cell cannot be asked, so that alone would drop another writer's changes to an ordinary file in an outage. A second writer's open therefore asks whether the file is in a vault.

## Cost

That one read. In a vault, a writer whose child's close fails, and who changes nothing more, has its own `close` fail too.

## Test

`TestAVaultDoesNotLockWhatFollowsAFailedClose` and `TestAFailedCloseInAnOutageDropsNoOtherWritersChanges` in `internal/tools/mount`, each seen to fail without its half of the fix.
`TestAVaultDoesNotLockWhatAFailedDepositLeaves` expected such a draft to pass to a bystander, whose close could then have saved it as whole. It now demands that the draft is dropped.
