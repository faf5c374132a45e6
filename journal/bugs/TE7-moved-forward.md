# TE7: a held and retained path came to name another file

Found by independent testing of clients and several cells on 1bceb6ac.

## How it showed

An administrator renamed `/deeds` by gRPC at the first cell, which moved its forward, and made another `/deeds/will`.

## Cause

A lock pins directories only in its own cell, and the rules let an operator take a forward.

## Fix

A gateway reads what an administrator's `Unlink` or `Rename` would take, follows the name's forwards, and refuses if it is on the way (`gateway/topnames.go`). It does so even if the name is free, since a `Mkdir` may be under way.
It refuses by sending a forbidden write under the same ID, so that a retry gets its first reply.

The vouching now shares that walk. Its own compared a cell's inode numbers with the cluster's, and so went on through an obsolete forward, and could vouch for a stray.

## Cost, and what the first fix left

One or two more reads for such a write, unless its paths plainly stay below the top. A forward that counts can no longer be unlinked.
At the top the write is guarded by what was read, so in a session a race can give it `VERSION_MISMATCH` or `EXISTS`. A forward that is made between the read and the write is not protected if the path passes a symlink or `..`, or, before rules 7, if it takes the place of a rename's target.

## Test

`TestNoProgramTakesAwayAForwardThatCounts`, `TestAForwardThatIsMadeWhileAWriteIsCheckedIsKept`, `TestASweepVouchesOnlyForVolumesThatForwardsLeadTo`.

## Attacked

The change was read, and the case was run again with and without its trigger. Paths of `.` and `..` up to and past the limit of steps took no forward. A symlink in the same frame did (RO4), and contended renames showed RO2.

## The second fix

The paths are first settled as for [H12](H12-a-users-stray.md). So a write that reaches the top by a detour is guarded like any other, and one below the top needs no guard, whatever its name.

A write in a session that loses a race at the top now gets `CONFLICT`, and so does its retry. It cannot be made to succeed: the cell has kept the guard's refusal under its ID, and any other ID of that slot is the client's to use.
Success needs a rule: a flag with which `Unlink` and `Rename` refuse to take a forward even for an operator. The known test demanded success, and its successor demands the refusal, no effect, and success under a new ID.

Tests: `TestARenameInASessionThatLosesARaceIsToldSo`, `TestAVolumeThatIsMadeDuringAWriteByADetourKeepsItsName`.

## Attacked again

1,640 random writes of an administrator by `Pipeline`, below the top and through symlinks and `..`, got the same answers in a second cell as in a lone one. No race was run.

## The third fix: a rule

Under rules 7, `Unlink` and `Rename` take no forward whose version is at or above their `Cursor`. The gateway sets that above the forwards that it has checked, in place of its guards, so a race with any other entry goes as in one cell.
A plain flag would not do: a forward that does not count must still be taken, and that write would again need a guard.

A rename that meets a forward reads both places a second time, since an older forward could come to one while the other is read. A write in a session that loses to a new forward still gets `CONFLICT`: it may not take that one.
So does the rename of a directory onto a forward, if the directory is replaced meanwhile. Rules 5 and 6 keep the guards.

Tests: `TestAWriteInASessionNeverFailsAGuardThatItDidNotGive`, which fails without the fix; `TestAForwardThatIsMadeBetweenTheReadsOfARenameIsKept`; `spec/cases/08-later-forwards.txt`.
