# D8: a node that moved ran on another cluster's data

Found by independent testing of deployments on 5b613b91.

## How it showed

A new machine's `--data` still held a trial cluster. The nodes that moved there opened its log and stores, and the cell asked for `recover`.

## Cause

A key of an earlier generation was replaced before anybody asked whose it was.

## Fix

A warden does not start on a folder whose keys another cluster made, or another machine of the layout at another address. The keys serve as the label, since every release has written them before any data, and none removes them.
A node's own key is checked before it is replaced.

## Cost

None. A node that returns to a former machine still starts on its old folder, which is a rolled-back disk like any other. Data whose keys were deleted by hand is not recognised.

## Test

`warden.TestADataFolderServesOneMachineOfOneCluster` and `TestAWardenRefusesANeighboursFolder`.

## Attacked

For false refusals: moved and copied folders of `up`, data of 5b613b91, new disks, and a monitor that moved to a machine whose own nodes had moved away. There was none.
