# R1: a monitor that moved could split the cell in two

This also covers R11.

## How it showed

A machine was drained, and the network split before every machine had its new folder. The old copy of the monitor and the new one each
completed a majority, and both sides confirmed writes. And a machine that had been given a new `host` in a recovery was accepted beside its
successor when it booted again (R11).

## Cause

Only each peer's own layout and memory fenced the old copy. The log never learned of a move. A new `host` began no new generation at all.

## Fix

- Every change of membership, and so every snapshot, states each monitor's generation. A leader or a candidate counts only the copy that its log names,
  and only that copy stands.
- A leader that meets a later generation proposes a succession. It shuts the old copy out as soon as it is in a log, and lets the new one in once
  it is committed. A majority keeps its size, so a full one without either copy commits it.
- Only a copy whose generation is committed, and not superseded in any log that is heard, is a witness for an admission.
- `deploy` begins a new generation for every node of a machine whose `host` changes. `recover install` writes the layout's generations into the new log.

An old copy may still tell wardens of its sentences, and a leader of its clock. It does so in the place of its successor and never beside it,
and says only what a monitor that lags would.

## Cost

- Availability: a move is an absence until it is recorded, which takes an election at most. If the other monitors lose their power before that, they need `admit`.
  Of three, if one that stays is demoted before the move is recorded and the old copy is then stopped, the cell needs `recover`.
- Machines get new addresses one at a time. `deploy` refuses more than a minority of the monitors at once, except after `recover`. It does not notice
  the same in several runs whose folders are copied together, and the cell then needs `recover`.
- Format and protocol: the generations, in entries of membership, snapshots and monitors' answers.

## What remains

`recover` cannot retire a machine that it did not read, unless that is given a new `host`. What such a machine could do on its return was [O2a](O2a-a-log-from-before-a-recovery.md).

## Test

`sim.TestAPartitionDuringAMoveGivesOneHistory`, with three, four and five monitors. `sim.TestOperatedSeeds` moves and admits monitors in storms.
`TestAMachineThatGotANewHostIsNoLongerAMember`, `TestAMachineIsGivenANewAddress` and `monitor.TestARecoveredLogNamesTheMonitorsOfItsLayout`.
The model check runs both copies in the models named `moving`, with three monitors and with four. With five it has too many states.

## Attacked

**One recovery lifted `deploy`'s guard for good.** Nothing removes `CELL.recovered`, so `deploy` would later give most monitors of a serving cell a new host at once, and that stops the cell.
The file now counts only while the cell has no leader. `TestAMachineIsGivenANewAddress` failed without that. A stopped cell with an old file is still let through, and then needs `recover`.

An early form of `sim.TestOperatedSeeds` put the successor on any machine, and seed 481 failed. It was the harness: the machine that a split cut off held two monitors of three, so it rightly ejected
a seat on the other side, which the storm had not excused. `deploy` can place monitors so, by reading, but only if too few machines are left, and it warns. With the successor always beside another monitor, 120 seeds broke no rule.

The 640 seeds of a machine with 32 cores passed. Of their 427 moves, each in a storm and with the old copy stopped for good at its end, 30 ended with an alarm that names `admit` and 55 with one that names `recover`.
Those runs stop there, so they show that nothing was lost, and not that the command helps.

A third reader read the later change. By reading, any failure to get the status lets an old file count, so a revoked or missing certificate lifts the guard for a cell that serves.
That was [R11a](R11a-an-old-recovery-lifted-the-guard.md).
