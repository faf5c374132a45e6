# F4b: a light name was refused with the heavy one

**Found by** rare failures of `TestTheHeaviestNameIsRefusedFirst` ([the journal](../rare-failures.md)), and then in the model cell of `flow`.

**How it showed.** In a full cell whose syncs took 0.3 s or more, a name that asked for little lost up to 0.6 s of its load.

**Cause.** A slow sync opens the window to over a second of work. When that shrinks, or a probe drains it, nothing is ordered for longer than a bundle may wait. The leader knows no names.
A modest name's calls got a second try, but that went to the back of the same queue.

**Fix.** The gateway puts the second tries of names with little in flight into a bundle of their own, marked `light`. Those go first, and pass a full window at a quarter of its pace, as renewals do.
A leader of 0.7.0 ignores the mark. To mark first tries too would spare them the 0.8 s, and cost every busy gateway more bundles.

**Tests.** `flow.TestAVerySlowSyncInAFullCellCostsALightNameNothing` and `voter.TestAModestNamesCallGetsASecondTryAtAFullLeader`.
