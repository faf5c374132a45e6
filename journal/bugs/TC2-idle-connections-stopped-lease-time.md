# TC2: idle connections stopped lease time

**Found by** independent testing of the core on 68d39290. It came with [the fix of SIZ6](SIZ6-sessions-ended-in-a-queue-for-handshakes.md), and no release had it.

**How it showed.** A program with no certificate kept 40 silent connections to one gateway, and another gateway restarted. A dropped lease of 1 s then lasted 20 s.

**Cause.** A gateway counted every socket as a client in its queue, and the monitors took any queue for the lost gateway's clients.

**Fix.** A gateway tells of a queue only while handshakes also end, 16 in about the last second, which takes a certificate. The monitors pass over a queue that was there before the loss.

**What remains.** A user with a certificate who begins a flood within 2 s of a gateway's loss still stops lease time for up to 15 s. Her handshakes look like the crowd's. A crowd that comes to a gateway which is already flooded gets only the usual second.

**Tests.** `gateway.TestOnlyClientsThatComeInMakeAQueue` and `monitor.TestAFloodThatIsUnderWayWhenAGatewayIsLostStopsNoLeaseTime`.
