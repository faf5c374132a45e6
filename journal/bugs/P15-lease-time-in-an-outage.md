# P15: lease time ran while nobody could renew

**How it showed.** A leader heard no gateway for 20 s, though its links stayed up. Nothing was answered, and 67 sessions that were being kept alive ended.

**Cause.** The leader asked only whether a gateway was linked. [The hand-over](P3-a-half-broken-leader.md) hid that for one deaf monitor, so the first reproduction passed.
With all three deaf, a session of 5 s on a real cell still ended in an outage of 10 s.

**Fix.** A gateway counts only if it has answered one of the leader's pings within a second.

**Cost.** None in format or protocol. Such an outage still takes up to a second from each lease. Leases last longer if no gateway's echo comes for a second.

**Test.** `monitor.TestLeaseTimeStandsStillWhileNoGatewayIsHeard`, which fails without the fix. With it, the session on the real cell outlasted the outage.

**Attacked.** A third reader read the later change. By reading, it only stops lease time more often, so no lease ends early.
