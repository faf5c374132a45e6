# J74: an outvoted store could wait for ever

**Found by** an independent reading of the manual, the journal and the code of 5b613b91.

**How it showed.** Against the real control, with terms shorter than a sweep of the audit, the store was never let go. Without room for a second, its executor is not rebuilt until then.

**Cause.** How far the audit had borne out the witnesses was a leader's soft state. And the store waited for that audit even after replays had refuted it.

**Fix.** The progress is committed with each suspect. A store that replays have refuted waits for no audit, and goes once three variants are durable.

**Cost.** Two keys for each suspect in an entry, twice a second. A warden of 0.5.0 still waits.

**Test.** `control.TestElectionsDoNotRestartTheAuditOfSuspects` and `TestAStoreThatReplaysHaveRefutedWaitsForNoAudit`.

**A store with no room beside it.** No replay can check a read, so an executor that lied about one stayed down for a sweep. Independent testing of a full cell on 1270936f met the same after a lie about a write (FUL5), which under load shares its round with reads.
Such a store now goes once no dissent is open, and three variants are durable without the suspects. It is kept only in case a rotten copy and a liar outvoted it, and then the other copies hold the sound record too.
That costs one sound copy in that case. Hurrying the sweep was not built: it would still take hours, and slow the cell. `control.TestALiarAboutAReadNeedsNoRoomForASecondStore` and `TestAnOutvotedStoreThatMayBeNeededStaysThoughItHasNoRoom` show it. FUL5's own run was not repeated.

## Attacked

The first fix was read by an independent tester, who found nothing.
