# J79: beside an absent copy, a liar pauses an upgrade (open)

**Found by** an independent reading of the manual, the journal and the code of 5b613b91.

**How it showed.** In a view with one honest standby down, the wardens' rule gives the next executors their turn. Once a standby of another variant says that its store is not durable, it gives nobody one.
That a liar can also keep an executor from being moved was not tried.

**Cause.** Turns pause while two variants each lack a copy (`warden/turn.go`).

**Why it is open.** A new program that does not work gives the same view, and this pause is what keeps it from reaching every executor.

**Test.** `warden.TestALiarPausesNoUpgradeWhileAnHonestCopyIsAway`, which is expected to fail.
