# SIZ6: sessions ended while their clients waited for a handshake

**Found by** independent testing of the limits of size on 1270936f.

**How it showed.** A gateway of three cores with 5,000 clients restarted, and a quarter of their sessions of 3 s were lost.

**Cause.** It allows 1,500 handshakes a second, and lease time ran again after one second.

**Fix.** A gateway's echo says that handshakes are queueing. Lease time then stands still, if the queue began within 2 s of the loss of a gateway or the end of an outage. So a flood at any other time stops nothing.
The stop lasts 15 s at most, and is then earned back at a quarter of the pace of lease time. A monitor of 0.7.0 ignores the field, and a gateway of 0.7.0 never sets it.

**Cost.** Dead clients' leases last that much longer. A flood that was under way when a gateway was lost got the whole 15 s, [until that was mended](TC2-idle-connections-stopped-lease-time.md).

**Tests.** `monitor.TestLeaseTimeStandsStillWhileALostGatewaysClientsQueue`, `TestLeaseTimeStandsStillWhileARestartedCellsClientsQueue`, `TestAFloodOfHandshakesStopsNoLeaseTime` and `TestAQueueThatNeverEndsStopsLeaseTimeOnlyForAWhile`.
