# TH5, TH6 and TH8: a vault locked parts, and missed a whole file

## Who found it

Independent testing of the clients and connectors, on a8b21141 or later.

## How it showed

- TH5: an empty file that was open while its mount lost its session was closed with no error, and never settled.
- TH6: `cp` over a broken deposit ran out of room, and the vault locked its first half.
- TH8: the first write after an `fsync` fell into an outage. The mount died long afterwards, and the vault locked the synced part.

## Cause

The cell has one mark, the state *abandoned*. The mount set and cleared it in four places, each for the failures that had been reported so far. A failed write counted only over no contents or the handle's own, the mark was tried once, and nothing undid the mark that a session's end sets.

## Fix

`internal/tools/mount/progress.go` keeps one thing true: the file is marked exactly while it holds what an unfinished writer saved.

- A writer whose latest change or `fsync` failed has a setback. Every save of its draft is then of a part, its `close` fails, and its release drops the draft. Any failed write ends the deposit.
- The mark counts as set only once the cell has answered. It is tried at each change and each second, and the release keeps the cell's handle open until then.
- A `close` or `fsync` that has nothing to save clears the mark by `SetSize`, also if a session may have ended over a file with no digest. That replaces the draft that changed nothing, and stored the whole file again.

## Cost

In a vault, a program that ignores a failed `fsync` or `fallocate` and changes nothing more has its `close` fail, and loses what was not saved. A failed write over older contents now ends the descriptor too.

## What remains

[J85](J85-what-a-vault-cannot-tell.md).

## Test

The five tests of `progress_test.go`. Each fails without the fix.

## Attacked

`cp`, `rsync` and `tar` deposited read-only, empty and sparse files through users' mounts that save at each write, under rules 5, 6 and 7. An owner appended who could not read her file, and so did another user who could. All settled.

RU2: two descriptors each synced, and the first went on and broke off. The part was locked, since only a handle's own saves counted. A writer who goes on now also answers for what another on its mount has synced and not closed
(`TestADepositOfTwoWritersStaysUnlockedIfOneBreaksOff`). So the file stays unlocked although the other's `close` succeeds. The same on two mounts is [SM3](SM3-a-deposit-of-two-mounts.md).
