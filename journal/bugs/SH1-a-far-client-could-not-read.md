# SH1: a far client could not read from a cell of rules 8

**Found by** independent testing of the fix of OPS2.

**How it showed.** With a round trip of 400 ms, every `get` from a healthy cell that had not switched ended in `NO_MAJORITY`. The `get` of 0.7.0 worked.

**Cause.** Before it reads, the client asks for the audit log's state. Rules 8 answer `INVALID`, and the client then asks the gateway for the rules on a new connection. That question had one second, which its handshakes used up. Each repetition began a new one.

**Fix.** The question has as long as any handshake. A request still waits only a second for it, and is then sent again, so a gateway that stalls holds nothing up for longer than before.

**Cost.** None.

**Test.** `client.TestAQuestionForTheRulesOutlastsTheWaitOfItsRequest`.
