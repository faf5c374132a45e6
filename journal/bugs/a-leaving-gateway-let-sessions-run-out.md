# A gateway that took its leave let sessions run out

**Found by** independent testing of clients' records on fdd81a9d.

**How it showed.** In a cell with one gateway, `cert rotate` ended 17 of 20 sessions of up to 3 s that were being kept alive, if any gRPC client had a `Watch` open.

**Cause.** The gateway refused all requests, and waited 3 s for that stream to end. It still echoed the monitors' pings meanwhile, so lease time ran.

**Fix.** A `Watch` ends with `UNAVAILABLE` when the gateway stops taking requests. A client could hold it up in other ways, so its echoes also say that it is closed, and the monitors then count it as silent.

**Cost.** One field in an echo. A monitor of 0.7.0 ignores it.

**Test.** `monitor.TestLeaseTimeStandsStillWhileTheOnlyGatewayTakesItsLeave`.
