# K30b: numbers are drawn again under a slow clock

## How it showed

By arithmetic. A cluster is imported and backed up, and runs for an hour more. That backup is imported by a clock that is 50 minutes slow, and the new base is below numbers that were drawn.

## Cause

The base leaps to where the line of numbers is now, and one clock said when that was.

## Fix

This is only a part. Each machine of a deployment records its time when it is gathered, after its warden has stopped. A recovery is dated no earlier than the second latest of those, so among three machines no one clock can set it back, and no gatherer's can push it ahead.

## Cost

One field in a gathered file, which the last release ignores.

## An import onto several machines

This is fixed with [B1](B1-an-added-cell-drew-numbers-again.md): each cell leaps again when it first starts, by two monitors' clocks, so the importer's no longer matters.

## Why an import onto one machine cannot be mended

The store of contents is no second witness, since writes of metadata alone leave no trace there. To have the operator type the date would only name another clock, and a script would read the same one.

Such an import knows a backup and one clock. The old cluster may be gone, and the new one has a new folder and a new authority. So its base is some function f(backup, clock).

1. The same backup may be imported twice, the second time an hour later by a clock that is an hour slow. Both get the same base. No f avoids that.
2. Nor can f allow for a clock that is slow by a bounded time, by leaping past the line. Let a right clock import one backup to line(t) + margin. Another backup, which knows nothing of that one, may be imported a moment later, and must begin higher.
   So every backup needs the same margin, which only moves the line. `numbering.TestALeapPassesTheImportsOfOtherBackups` is that demand, and the first leap, which allowed a day, failed it.

Waiting until the line has passed the margin would hold each import for as long as the error that it tolerates. A steeper line would tolerate more, but this one already uses the numbers up by 2056.
A random base would make a collision unlikely, but fencing tokens must rise. A recovery on one machine is in the same position.

## Test

`recovery.TestARecoveryIsDatedNoEarlierThanTwoMachinesClocks`. `numbering.TestASlowClockDrawsNoNumberAgain` is expected to fail.

## Attacked

By reading, the fix needs two right clocks among those gathered. If one machine of three is lost, and the recovery is decided on a survivor whose clock is slow, the second latest time is that slow one.
To take the latest instead would let one fast clock use up the numbers, so this stays part of K30b.
The first leap of an imported cell was read, and run only under right clocks.
