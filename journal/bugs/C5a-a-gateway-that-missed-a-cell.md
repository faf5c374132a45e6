# C5a: a gateway that missed a new cell lost a volume

## How it showed

A gateway was cut off while a cell was added, and the monitors' leader had never heard from it. When it returned, its clients knew of one cell, took a volume's forward for a symlink, and removed it.

## Cause

Whether all gateways tell of a cell was the leader's soft knowledge, and nothing held a gateway to it afterwards.

## Fix

Each round names how many cells a gateway must tell of (`internal/core/monitor/cells.go`). The leader raises that when all the gateways that serve tell of more, and from then on
refuses the bundles of any that tells of fewer. A log with no such record, as after an upgrade, begins with the most that any gateway tells of.
A client makes a forward only to a cell that the committed number covers. A gateway that sees a higher
number in a view calls itself cut off, so that its clients leave, and `status` has an alarm for it.

## Cost

A new field in `Submission`, `Round`, `State` and `View`, which the last release ignores. While a monitor of that release leads, the hole is as it was.
The bundles that wait at the moment when the number rises are refused once. A gateway that was down when a cell was added no longer keeps names from moving there.

## Test

`monitor.TestAGatewayThatTellsOfTooFewCellsIsNotServed` has real monitors, through a power cut. `client.TestAGatewayThatMissedANewCellLosesNoVolume` has real gateways and clients, and a pretend monitor that keeps the same rule.

## Attacked

A second reader ran the original reproduction of C5, which passes, and found no other way to the same harm by reading.
