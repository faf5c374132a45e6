# DSK8: an unreadable folder barred every later rebuild

**Found by** independent testing of the disks on 1270936f.

**How it showed.** An old store with a bad sector in a folder stayed aside for ever, with a false reason. The next damage left its executor down.

**Cause.** The deletion was tried without end, and an executor has one place aside.

**Fix.** A store that may be deleted, and twice cannot be on a disk that works, is renamed to `NAME.unreadable-TIME`. An alarm names it. A store whose own folder cannot be listed is set aside like any other.

**Cost.** What is left takes room until an operator removes it.

**Test.** `warden.TestAStoreThatCannotBeDeletedBarsNoLaterRebuild`.
