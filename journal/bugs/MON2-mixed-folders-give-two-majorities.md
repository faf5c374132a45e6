# MON2: a recovery with mixed folders gave two majorities

## How it showed

It was found by independent testing of the monitors across partitions on 1270936f. The wardens started during a partition, with two layouts. After `admit` on each side, both confirmed writes.

## Cause

That of [OPS9](OPS9-a-recovery-starts-one-monitor-twice.md).

## Fix

The recovered log names its layout, and `recover install` refuses a folder with another, unless that only replaces machines. A recovered log also takes no part until it is on a majority with the same generations. [lives](../lives.md) has the mechanism.

## Cost

As for OPS9.

## Test

In `internal/tools/recovery`: `TestALogIsInstalledOnlyWithTheLayoutThatItWasMadeFor`.
