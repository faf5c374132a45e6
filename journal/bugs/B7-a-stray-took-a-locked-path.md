# B7: an import gave a locked path to a user's stray

**Found by** independent testing of backups on 5b613b91.

**How it showed.** After a restore, the path of a file under compliance retention named a user's own file.

**Cause.** Of two entries with one name, any with pins won, and retention counted for nothing.

**Fix.** The entry that clients reach keeps its name if it has a vault, pins, anchors, a hold or a retention.

**Cost.** None.

**Test.** `backup.TestAPinnedStrayDoesNotTakeTheNameOfALockedVolume`.

**What remains.** A pinned stray still wins against a volume with no lock. So it does against retention in a backup of rules 5, which has no anchors, and against a top-level file with several links.

## Attacked

Its script was run again, and the choice of the winner was read. Nothing was found.
