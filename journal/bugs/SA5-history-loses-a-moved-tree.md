# SA5: `history -r` lost an old directory whose parent was renamed

**Found** by independent testing of S3, the audit log and receipts on fdd81a9d. Events beneath it were missing, with no gap.

**Cause.** A directory's path was learnt only from its own events, or from the live tree.

**Fix.** A directory that only the inventory shows takes its path from the nearest one above that has events.

**Cost.** None.

**Test.** `TestATreesHistoryFollowsADirectoryThatOnlyTheInventoryShows` in internal/tools/audit.
