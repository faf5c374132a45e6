# TJ3: overlapping changes left the cells' roots different

## Who found it

Independent testing of the clients on a9c50f9f.

## How it showed

One administrator lifted a hold on `/` while another placed it. Both succeeded, and the root showed the hold, but a file in the second cell's vault could be removed.

## Cause

Each client wrote to the cells in turn, and one overtook the other on the way.

## Fix

A client sends the others what the first root shows, reads that again, and repeats until it has not changed (`client/everyroot.go`). Whoever writes last to a cell has therefore sent what the first cell has.

## Cost, and what remains

Two more reads for each change of the root.

The trash's period, the longest term and a name's shares also go to the cells in turn, and can still be left different.

## Test

`TestOverlappingChangesLeaveEveryCellsRootAlike`. The known test `TestOverlappingSettingsLeaveEveryCellAlike` shows the rest.
