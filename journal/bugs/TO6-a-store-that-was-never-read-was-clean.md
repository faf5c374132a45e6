# TO6: a store that was never read was clean

**Found by** independent testing of the operator's tools on 68d39290.

**How it showed.** After `store set --incomplete` to an empty folder, or an import without the store, no file could be read, and `status` said `clean`.

**Cause.** A run at the cluster's own address spoke for whatever store had that place later.

**Fix.** A path's record names the store that its last run read. A run of any other store, or in a cluster that has none, covers nothing.

**Cost.** After every `store set` the condition is `unverified` until the next run.

**What remains.** A run by 0.7.0 names no store, and counts for any.

**Test.** `TestAStoreThatWasNeverReadIsNotClean` in `cmd/ledgerline`.
