# REC3 and SIZ3: commands gave up in a short outage

**Found by** independent testing of 1270936f.

**How it showed.** `find`, `du`, `get`, `verify` and `put` failed after 2 to 4 s if they started in an outage. An outage of 7 s ended a sweep, which may take days.

**Cause.** Only the requests that went through a `Bulk` waited, and only for a cell that had answered. Dozens of others did not. Nor did a write that was on its way, so `put` and `rm -r` ended with `OUTCOME_UNKNOWN`.

**Fix.** Patience is now the client's: `Options.ForLongJob`. It covers the first connection, every request, a gateway's overload, and the repetition of a session's write. Sending each request through a `Bulk` was the other way, and would have left those writes, and the next request that somebody forgets.

**Cost.** Such a command takes 30 s to say that a cell is off, and `verify` waits that long for a first cell that is down, at its start and at its end. A sweep still begins again after a longer outage.

**Test.** `TestLongJobsOutlastAnOutage`.
