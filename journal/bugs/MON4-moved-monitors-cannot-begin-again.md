# MON4: a cell whose monitors had moved could not begin again

## How it showed

It was found by independent testing of the monitors across partitions on 1270936f. Two of three monitors had moved, and the cell lost its disks. `begin` succeeded everywhere, and the cell never started.

## Cause

A warden with an empty disk started no moved node until the cell had spoken, and the first log named generation 0 of each monitor.

## Fix

After `begin` a warden starts moved nodes. The monitors begin only if all have the same generations in their layouts, and the first leader's first entry records those. [lives](../lives.md) has the mechanism.

## Cost

Machines with different layouts must be copied one before the cell begins.

## Test

In `internal/lab/sim`: `TestACellWhoseMonitorsHaveAllMovedBeginsAgain`. In `internal/core/monitor`: `TestMonitorsWithDifferentLayoutsBeginNoLife`.
