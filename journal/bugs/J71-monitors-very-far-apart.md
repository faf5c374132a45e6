# J71: leases end late with monitors very far apart

## How it showed

It was suspected from reading the journal and the code. In the simulator, with three seeds, leases ended up to 1.3 s late at a round trip of 400 ms. At 600 ms one ended 4.5 s late, and two runs saw no expiry. Slow syncs were not tried again.

## Cause

The stamp leads proven time by 500 ms at most, and a round trip counts for 400 ms at most in the limits of the leader.

## The fix

The stamp may lead by 1.25 s, and a round trip counts for up to a second. The lead alone mended the clock's own test, but a simulated lease still ended 6.1 s late:
the leader took every commit of 600 ms for a stall, and stopped lease time. With both, leases end 1.2 to 1.9 s late at 600 ms, in six seeds.
The timeout of elections, and a follower's patience with a leader that commits nothing, keep their bound of 400 ms. An election at that distance has not been tried.

## Test

`clock.TestLeaseTimeKeepsPaceWithMonitorsOverHalfASecondApart` and `sim.TestLeasesEndWithMonitorsOverHalfASecondApart`.
