# C9: a watcher of a removed directory was not told that it had missed events

**How it showed.** An owner emptied and removed a watched directory. The watcher got `NOT_FOUND`, and nothing said that events had been recorded which it had not read.

**Cause.** A feed ends with its directory, and its events go with it.

**Fix.** `Watcher.Next` makes `NOT_FOUND` and `INVALID` an error that is also `CURSOR_EXPIRED`, and names the cursor from which changes were missed. That is the promise: every change, or an error that says so.

**Cost.** None.

**Test.** `client.TestAWatcherIsToldThatAnEndedFeedLostItsLastEvents`.

**What is left.** The events themselves still cannot be read, except in a feed further up. Keeping them needs a feed without a directory, with an expiry, a task of the purge and a place in its reader's quota.
It would not make a lasting record either, since the owner can push any event out of a feed by writing. The gRPC stream ends with the plain `NOT_FOUND`.
