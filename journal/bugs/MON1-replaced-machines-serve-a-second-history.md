# MON1: machines that a recovery had replaced served a second history

## How it showed

It was found by independent testing of the monitors across partitions on 1270936f. Three machines of four were replaced, and booted again. They admitted each other, and confirmed writes that the recovered cell never had.

## Cause

Only the new log and layout knew of the new generations. The machine that was kept refused the old ones' links, and told them nothing.

## Fix

A warden asks the wardens of the machines whose nodes it misses for the latest life that has committed, and its layout. It then stops the nodes that were replaced, and its monitors take no part. `recover` names absent machines that hold a majority of the monitors. [lives](../lives.md) has the mechanism.

## Cost

Every machine must reach the other wardens' ports. A warden makes about one call a second to each machine with a node that is down. Old machines that reach nobody who knows, or whose keys have been rotated out, still cannot tell.

## Test

In `test`: `TestMachinesThatARecoveryReplacedStopWhenTheyMeetOneThatItKept`. In `internal/core/monitor`: `TestARunningCellStopsAndKeepsItsLogsWhenALaterLifeHasCommitted`.
