# OPS8: an old `store set` stops all saves for a minute

**Found by** independent testing of the operator's tools on 1270936f.

**How it showed.** After the switch, the last release's `store set` closed the store, tried for a minute to copy the cell, and failed.

**Cause.** The gateway refuses a copy to a program that lacks the rules. It answered `INVALID`, which every release repeats for a minute.

**Fix.** It answers `NOT_PERMITTED`, with the same words. Releases 0.6.0 and 0.7.0 give up on that at once, and `store set` opens the store again. Their `export` and `fsck` fail at once too.

Refusing the closing itself was the other option. It would also have refused an old `store set` that needs no copy, such as a cluster's first.

**Cost.** The store is still closed for the moment of that one refusal.

**Test.** `gateway.TestAProgramThatLacksTheCellsRulesGetsNoCopy`.
