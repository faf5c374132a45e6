# J74: an outvoted store could wait for ever

**Found by** an independent reading of the manual, the journal and the code of 5b613b91.

**How it showed.** Against the real control, with terms shorter than a sweep of the audit, the store was never let go. Without room for a second, its executor is not rebuilt until then.

**Cause.** How far the audit had borne out the witnesses was a leader's soft state. And the store waited for that audit even after replays had refuted it.

**Fix.** The progress is committed with each suspect. A store that replays have refuted waits for no audit, and goes once three variants are durable.

**Cost.** Two keys for each suspect in an entry, twice a second. A warden of 0.5.0 still waits.

**Test.** `control.TestElectionsDoNotRestartTheAuditOfSuspects` and `TestAStoreThatReplaysHaveRefutedWaitsForNoAudit`.

**What remains.** No replay can check a read. So an executor that lied about one, and has no room for a second store, stays down for one sweep. `control.TestALiarAboutAReadNeedsNoRoomForASecondStore` is expected to fail.

## Attacked

The latest fix was read by an independent tester, who found nothing.
