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

## The settings

The trash's period, the longest term and a name's shares also went to the cells in turn. No request reads the last two, so the roots' way did not carry over. These were weighed on paper.

| Option | Verdict |
|---|---|
| Keep the values in an attribute of the first root, and copy them from there. | The shares of all names would need a guarded write, which any user can foil by changing the root. And whoever may write that attribute would choose what an operator's client sends. |
| Read the tables as a backup does. | It waits for checkpoints and for the standbys, so a setting would fail where a write does not. |
| Write a random number to one attribute, set every cell, and begin again if the number has changed. | Chosen (`client/everycell.go`). Two undisturbed passes cannot overlap, and the later writes every cell. Random rests part two writers. |

The period needs no number, since the first cell shows it. So there even an older client's change is noticed. It costs a write and a read more for each change.
Two programs that each set the cells one by one, as the client of 0.6.0 does, can still cross.

## Test

`TestOverlappingChangesLeaveEveryCellsRootAlike`, `TestOverlappingSettingsLeaveEveryCellAlike`, `TestOverlappingTermsAndSharesLeaveEveryCellAlike`.
