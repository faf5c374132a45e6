# SC7: `deploy` moved working nodes to a machine that could not run them

## How it showed

It was found by independent testing of the operator's tools. A spare machine had release 0.7.0, and the cell followed rules 9. A drain moved a monitor and an executor there, and they stayed down.

## Cause

Nothing asked which rules a machine has before nodes went there.

## Fix

A warden tells `deploy` the newest rules of its release, and one that does not say has rules 8. `deploy` and `--apply` refuse a move to a machine that lacks the cell's, and `--watch` passes that machine over.

## Cost

A machine whose programs were upgraded takes no nodes of a switched cell until its warden has been restarted. A plain `deploy` cannot check a machine whose warden does not run yet.

## Test

In `internal/tools/deploy`: `TestNoNodeMovesToAMachineThatLacksTheCellsRules`.
