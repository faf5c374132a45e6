# L4: one seat stalled a gateway and exhausted its memory

**How it showed.** Replies with statements of 31 MiB made the median read take 640 ms, and grew a gateway to 2 GiB.

**Cause.** A gateway did not bound a statement, scanned it for each ballot, and kept it with the ballot.

**Fix.** `node.Admit` refuses a statement of over 16 KiB, and a seat that leaves a gateway without true replies is [overtaken](../duties.md).

**Cost.** None for an honest executor.

**Test.** `node.TestAGatewayTakesNoReplyWithAnOutsizeStatement`.

**Attacked.** In the first reproductions the liar lost its seat after 2.5 s, the median read took 5 to 7 ms, and the gateway held 259 MiB at most. By reading, the padding has no other place:
unknown fields are dropped, a reply must fit its bundle's calls, and a box keeps one ballot from each sender.
