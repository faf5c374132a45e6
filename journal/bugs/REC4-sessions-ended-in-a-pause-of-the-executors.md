# REC4: short sessions ended in a pause of the executors

**Found by** an independent check of clients' records on 1270936f.

**How it showed.** All executors paused for 4 s. Sessions of up to 500 ms ended, though a gRPC client kept them alive, one keepalive at a time.

**Cause.** Lease time stopped only when requests were refused, after 0.7 s. The client was waiting for its last keepalive meanwhile.

**Fix.** It [stops 150 ms after two seats last agreed](../lease-time-in-a-slow-cell.md#stopping-sooner), unless longer waits have lately been usual.

**Tests.** `monitor.TestLeaseTimeStandsStillSoonAfterTheSeatsDo` and `TestLeaseTimeKeepsItsPaceWhileTheSeatsAnswerInFits`.
