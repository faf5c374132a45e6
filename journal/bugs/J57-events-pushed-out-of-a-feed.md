# J57: a writer pushes an unread event out of a feed. That is as promised

**Found by** an independent reading of the manual, the journal and the code of 5b613b91.

**The suspicion.** A user who may write beneath a watched directory can make so many events that an auditor's unread one is gone.

**What was tried.** With 16,384 events of another user, the owner still read from her first cursor. With one more she got `CURSOR_EXPIRED`.

**Why it is no bug.** [The manual](../../docs/using/ARCHIVE.md) promises the last 16,384 events to an owner and 1,048,576 to uid 0, and an error in place of a silent gap. It says that a lasting record is the reader's to keep.
A feed that dropped nothing would let a writer fill the disks, which was [S18](S18-events.md), or let an absent reader stop the writers.

**Test.** `gateway.TestAnOwnerIsToldOnceAnothersEventsHavePushedOneOut`.
