# J92: two bad clocks end leases early while the third monitor is away

It was suspected from reading [the fix of P12](P12-one-bad-clock-of-two.md). It is so: beside a stopped clock, with a leader's that ran twice as fast, 19 s of lease time passed in 10 s.

It is no bug. The promise is for one bad clock, and here the cell has no good one. Every reading and message is the same as with a good leader on a slower network,
where leases must expire. To stop time in this case would stop it in that one, which is promised for.
