# O2a: a machine that missed a recovery brought the old history back

## How it showed

A leader that had demoted one follower was cut off, and ran on while the other two were recovered. Later the demoted one was down and the third lost its disk.
The old leader's marker admitted the blank monitor, and the two went on from the old log.

## Cause

Only the new logs knew of the recovery. With one of them away and the other lost, the monitors saw just what they see when a disk is lost and nothing was recovered.

## Fix

The recovery is noted where a lost data disk does not take it along. `recover` writes its time to `recovered/CELL` in the deployment's folder and in every machine's there,
`deploy` passes it on to folders that it writes later, and `recover install` writes it on the machine. The warden tells each monitor that it starts.
The new log's terms begin at that time. A marker in a log that ends in an earlier term admits nobody, and `admit` is refused while every log at hand is such a one.

Monitors that all hear each other are admitted as before. So a recovery that was decided and then given up stops no whole cell.

## Cost

One small file for each recovered cell, which `recover install` must be able to write, and one field in a monitor's configuration. After a recovery that was given up,
a cell with a monitor away waits for it after a restart, until the notes are removed. The alarm says so.

It does not cover a recovery by an earlier release, a machine that is set up from a copy of its folder that is older than the recovery, or two monitors that are both rolled back to before it and hear the third.

## Test

`monitor.TestALogFromBeforeARecoveryAdmitsNobody`, whose blank monitor is now told what its warden would tell it, and `monitor.TestNoWordAdmitsAMonitorToALogFromBeforeARecovery`.
`TestAMachineWithAnEmptyDiskStillKnowsOfARecovery` follows the note from the command to the monitor, on real processes.

## Attacked

The test as it first stood, with a monitor that is told nothing, still fails, and is what an older copy of the folder gives. It is kept as O2c, `monitor.TestALogFromBeforeARecoveryAdmitsNobodyWhoHasNoNote`, and is expected to fail.
By reading, a note that is too late only makes monitors wait, and the last release ignores the file.
