# Leads on the client and the gateway

All came from reading. Each that was fixed has a test that failed before.

| Lead | Outcome |
|---|---|
| A `Cache` keeps its first certificate's groups. | Fixed. It answered from memory by rights that the user had lost, and `Client.User` was as old. Emptying the cache when the files change would not do: a connection keeps the certificate that it has shown, and each cell has its own. So each link records whom it named, and the cache uses only what it read as that caller (`TestACacheGoesByTheGroupsOfARenewedCertificate`). |
| A gateway that moves away and back resumes a low mark. | Fixed. Its old folder and its old mark still agreed. A mark's name now has the node's count of moves. A machine that missed both moves reports its own count, and `recover` then takes the mark for one that may be low (`highwater.TestANodeThatMovesAwayAndBackResumesNoMark`, `recovery.TestTheNoteOfAGatewayThatHasLeftAndComeBackRemovesNoDoubt`). A node that had moved under 0.6.0 begins a new mark, which is safe. |
| Two renames make `Client.Way` give a path that never existed. | Fixed. It gave `/z/b` for a directory that went from `/a/b` to `/c`. One more read now checks the whole path. To compare versions instead would never end in a busy directory. A path that no one request can take must be read twice alike (`TestTwoRenamesGiveNoPathThatNeverWas`). |
| A second `Session.Close` succeeds after a failed one. | Fixed. It did so with no gateway running, while the session kept its locks (`TestASecondCloseDoesNotSucceedWhileTheSessionLives`). |
| A rollback that also sets the clocks back passes a receipt. | Fixed. A receipt of an unknown era, dated after the cell's time, was taken for news that had yet to come, and its client was served. That client is now refused until the gateway knows the era. After an election this can cost it one more try. The case is in the table of `gateway/receipts_test.go`. |
| A numbered write with two bad paths, or a rename of `x/.` to a taken name, gets another error than from one cell. | No bug. The request has both faults, either error is true, and it has no effect. |
| An `Unhold` during which another hold is placed gives `OUTCOME_UNKNOWN`. | No wrong answer: that error claims nothing. |
| A lease can be lost by a slow reconnection, a flooded connection or slow disks. | No wrong answer: it lasted its term, and its holder is told. |
| A session is not told of a lease that an `admit` lost, until it renews. | Left. The operator has accepted the loss of those rounds, and is told to restart the clients. |
