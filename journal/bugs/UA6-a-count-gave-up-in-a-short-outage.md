# UA6: a count gave up in a short outage

**Found by** independent testing of [the fix of SIZ4](SIZ4-VAR1-a-recount-beside-writers.md), before it landed.

**How it showed.** The monitors paused for 5 s, and `quota set` ended with `OUTCOME_UNKNOWN`.

**Cause.** A count asks for the end of its feed with a `Watch`. That had no session, so the client could not repeat it.

**Fix.** It is sent in the command's session.

**Test.** `TestACountOutlastsAWatchWhoseOutcomeIsUnknown` in `cmd/ledgerline`.
