# C24: a holder whose machine was suspended believed in its lease

## How it showed

It was found by reading. No machine was suspended, then or for the fix.

## Cause

Leases and sessions were vouched for by Go's monotonic clock, which on Linux stands still during a suspension. So do the timers that close `Lost`.

## Fix

They go by `CLOCK_BOOTTIME` (`internal/daemon/uptime`), so `Err` is right at once. While a process has a lease, one goroutine compares the two clocks every 50 ms, and wakes the leases after a suspension. Other systems than Linux use the wall clock whenever it has run faster.

## Cost

Reading that clock is a system call. `Lost` is closed up to 50 ms after the machine wakes. A virtual machine that is paused with all its clocks cannot know, and only the fencing token protects against that.

## Test

`client.TestAHolderThatWasSuspendedGivesUpItsLease` moves the clock as a suspension would, and fails if leases go by Go's clock. `uptime.TestTheClockCountsASuspension` runs in a time namespace, and fails with `CLOCK_MONOTONIC`.

## Attacked

The clock's test fails with `CLOCK_MONOTONIC`. By reading: no order of a suspension and a lease's start lets the watcher miss it. No machine was really suspended.
