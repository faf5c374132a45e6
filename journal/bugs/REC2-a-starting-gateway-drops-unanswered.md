# REC2 and CLI6: a gateway that has just started drops `unanswered`

**Found by** independent testing of 1270936f, once in a record of power cuts and once with a gRPC client.

**How it showed.** A write with `unanswered` was confirmed by a gateway that had just restarted. A late copy of an earlier write then ran, and overwrote it.

**Cause.** The gateway cleared the field whenever it believed the rules to be below 8, and they are 0 until its first view. A gateway that had not heard of the switch to rules 8 did the same.

**Fix.** The gateway no longer goes by its belief. It always sends the field, and repeats the write without it only after the cell has voted `INVALID`, which rules 7 do and which leaves no retry record (`intake/unanswered.go`).
Refusing while the rules are unknown was the other option. It would have left the gateway that is late to hear of a switch.

**Cost.** Under rules 7, a write with the field takes two rounds. None under newer rules.

**Tests.** `intake.TestAWriteThatIsAdmittedBeforeTheFirstViewKeepsUnanswered` and `gateway.TestUnansweredHoldsAtAGatewayThatHasNotHeardOfTheSwitch`.
Every third write of a simulated client now has the field, and the oracle checks that it reaches the leader. One session in sixteen of the lab's load sends it, unless a cell follows rules 7.
