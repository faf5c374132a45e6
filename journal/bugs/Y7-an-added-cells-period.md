# Y7: a cell that was added kept its trash for a week, whatever period was set

## How it showed

Independent testing of the trash on 5b613b91 found it. After `trash period 90d` and a new cell, what was removed in a new volume expired 83 days early. Nothing warned of it. `quota shares` and `quota longest-term` were left behind in the same way.

## Cause

Each cell has its own settings, and the commands tell only the cells that there are.

## Fix

An added cell already serves nobody until it has the first cell's revocations. Its gateways now also copy the three settings before they end that wait (`gateway/settings.go`).
No request reads the longest term or the shares, so the first cell's gateway takes those two tables from the executors as a backup does. That needs no change of the rules.

Two gateways may copy at once, and the slower may write after an operator's later change. So a gateway reads the first cell again after each writing, until nothing is new.

Copying in `up`, `deploy` or `store set` was rejected: the cell would serve before that, and a plain `deploy` never talks to the new cell. Following the first cell for good was rejected since an idle cell would make voted reads for ever.

`status` and the console raise an alarm for a cell whose period is shorter than another's. That covers a cell which 0.5.0 added, and a `trash period` that reached only some cells.

## Cost

A new cell begins to serve a few checkpoints later, and only once the first cell can be read. Gateways speak one more protocol to each other, so a cell that is added during an upgrade waits for an upgraded gateway in the first.

## Test

`TestACellThatIsAddedServesOnlyWithTheClustersSettings` in `test`, and `TestACellWithAShorterPeriodThanAnotherHasAnAlarm` in `client/archive`.

## Attacked

The change was read, and the first case was rerun with and without its trigger. No other case was run.
