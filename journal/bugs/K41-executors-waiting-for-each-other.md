# K41: one machine's executors waited for each other for ever

## How it showed

In the simulator, one machine of three came back on an old disk with no room for second stores. Its three executors were condemned, and stayed down
for good, although every variant was durable on the other machines.

## Cause

A store could go only for copies on three machines, and the third was the one that waited.

## Fix

Three variants on three machines are wanted because two are then left when any machine is lost. Copies on two machines now count too, if they give the same.

## Cost

None in safety against one liar and one lost machine. A cell with too few copies on the other machines still waits, with its alarm.

## Test

`sim.TestAMachinesExecutorsDoNotWaitForEachOther`, whose first two seeds were seen to fail without the fix, and two more cases in `custody.TestEachClauseOfTheRuleForDeleting`.

## Attacked

The reproduction passes, and the rule's own test fails without the new clause. By reading, the clause leaves two variants after the loss of any machine, as three machines did.
