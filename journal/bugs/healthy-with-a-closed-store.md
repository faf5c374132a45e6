# Healthy, with a closed store

A `store set` that was killed just after it had closed the former store left every `put`, `get` and mount failing, while `status` said healthy, with no alarm. Gateways do not read the assignment, and the judgement did not either.

`status` and the console now read the first cell's assignment with their other voted reads, and raise an alarm if it is closed, or is that of a copied folder.
A `store set` that is still running raises it too. Nothing in the assignment tells that from a killed one, and saves fail in both cases.

**Test.** `blob.TestAnAssignThatWasKilledIsFinishedOrUndoneByTheNext`.
