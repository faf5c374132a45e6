# J91: an upgrade failed writes that have no session

**Found by** an independent reading of the manual, the journal and the code of 5b613b91.

**How it showed.** On three machines of a9c50f9f, 64 writers without a session went on while the programs were upgraded. In each of ten runs, 64 to 192 writes ended as `OUTCOME_UNKNOWN`. The promise is that an upgrade gives clients no error.

**Cause.** A gateway whose turn has come ends with writes in flight, and only a session makes it safe to send one again.

**Fix.** The warden sends such a gateway `SIGTERM`, and it takes its leave in three steps (`gateway/leave.go`).

1. For half a second it serves, and says that it is cut off. Busy clients, those of 0.6.0 too, then move by their usual race, and no call waits.
2. It refuses new requests, and answers the others. gRPC's own graceful stop does that for typed calls.
3. Each bare connection that is owed nothing gets a last frame, which says that no unanswered request has any effect. The client sends those again, with or without a session.

The first two steps alone would lose a request that is on the wire as the process ends. A client of 0.6.0 takes the last frame for a broken link, and so keeps that one gap.
The gateway does not close the socket, since the client's next request would bring a reset, which can overtake the frame.

**The rest of the suspicion.** A warden's nodes end with it, which [UPGRADING.md](../../docs/operating/UPGRADING.md) says, and which costs clients the same.
That programs of 0.4.0 cannot read large files under rules 6 is an upgrade step in the changelog. Neither was tried again.

**Test.** `TestAnUpgradeFailsNoWriteWithoutASession`, and `client.TestWritesWithoutASessionRunOnceThoughTheirGatewayLeaves`.
