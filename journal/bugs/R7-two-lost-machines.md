# R7: two lost machines of five could not be replaced

## How it showed

A cell of five monitors served without one site, and `deploy` refused every way of replacing its two machines.

## Cause

More than one lost monitor was refused, whatever the size of the cell.

## Fix

A minority of the monitors may be lost, which is two of five. Both machines are removed from the file in one run. Nothing of [R1](R1-a-move-splits-the-cell.md) changes:
the three that stay record each succession in turn, and a successor counts only after that. Every node that stays must still be ready.

## Cost

None. A lost machine that is still listed, drained or not, still holds up the replacement of the other.

## Test

`TestTwoLostMachinesOfFiveAreReplaced` replaces two under load, and then serves without two of the others. `cluster.TestLostMachinesAreReplacedOnlyWhileAMajorityOfMonitorsStays` has the limit.

## Attacked

The machines that are called lost may only be cut off. `sim.TestPartitionsWhileTwoMonitorsOfFiveMoveGiveOneHistory` lets both old copies run on, and gives them a third monitor that has forgotten the successors.
It broke no rule in 60 seeds. With `Roster.Lists` made to accept every copy, two seeds of six lose a confirmed write. By reading, a leader proposes no succession while another is pending, so each majority meets the next.

`TestTwoLostMachinesOfFiveAreReplaced` passed twice under the race detector on busy cores, and the first reproduction holds. The test of the limit fails without the fix.
