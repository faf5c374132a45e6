# J71: leases end late with monitors very far apart

## How it showed

It was suspected from reading the journal and the code. In the simulator, with three seeds, leases ended up to 1.3 s late at a round trip of 400 ms. At 600 ms one ended 4.5 s late, and two runs saw no expiry. Slow syncs were not tried again.

## Cause

The stamp leads proven time by 500 ms at most, and a round trip counts for 400 ms at most in the limits of the leader.

## Why it is open

The same 400 ms bound the timeout of elections, so all would have to grow together. No lease ends early, and the promise is made for 100 ms.

## Test

`clock.TestLeaseTimeKeepsPaceWithMonitorsOverHalfASecondApart` is expected to fail.
