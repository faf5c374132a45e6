# Three ways in which a mount misjudged a deposit

They were found by running 65 scenes with real programs against real cells and mounts, under both rules, and then looking at what the vault had locked.

## A mount that was cut off wrote on over another's deposit

A mount was paused for 20 s in the middle of a deposit, of which it had synced 100,000 of 300,000 bytes. A second mount repeated the copy, and the first then went on.
Its handle was opened again without `IfClosed`, and its writes were merged as anywhere else. With `O_APPEND` the vault locked 500,000 bytes. Without, and after a second copy that had broken off, it locked 300,000 that were not the original's. The first writer's `close` succeeded each time.

| Option | Verdict |
|---|---|
| Open the handle again with `IfClosed`. | It sees only a writer that is still there, and would have to wait for the mount's own former session. |
| Refuse to merge once the writer's session has ended. | The mount that took over has lost no session, and would still merge with what the first saves. |
| Under rules 8, lay a deposit's changes only over its writers' own saves. | Chosen. Whoever saves second gets `ESTALE`. The cell is asked for its rules only when another's save has been met. |

Rules 7 let two mounts write one deposit, so they still merge.

## A child that was killed while it filled a mapping

Only a `write` made a process the last writer. So a child that had inherited the descriptor, and was killed after its parent had closed the file, counted as a bystander, and the release called the file whole.
Now a deposit stays a part if its last close was a dying process's, and it has changed since the last close of a living one.

To count every dying close that brings pages was rejected. Linux sends all of a file's pages at anybody's close, and Python's `Pool` ends its workers by `SIGTERM` when they have finished, so whole files would have stayed parts.
So a parent that closes the file after its child was killed still finishes it. A child that has only a mapping closes nothing, and is not seen.

## A hold between `fsync` and `close`, under rules 7

Those rules end a part by a write, which a hold on a directory refuses. The mount took that for "it is locked already", so `close` succeeded, and the file was a part for good once the hold was lifted.
The mount now asks whether it is still a part, as `put` does, and then fails the `close`. Rules 8 take `Whole` from a frozen file.

## What is left

`chmod 0` and a further `chmod` finish an empty part, since the rules take it for tar's stand-in.

## Tests

In `internal/front/mount`: `TestAMountThatWasCutOffAddsNothingToAnothersDeposit`, `TestAVaultLocksNothingThatAKilledWriterLeaves` and `TestACloseUnderAHoldFinishesADepositOrFails`.
