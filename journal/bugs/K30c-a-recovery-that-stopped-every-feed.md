# K30c: a recovery that lost nothing stopped every feed

**How it showed.** The check of the promises found 199 violations after a `recover` that had said "Nothing" may be lost. Readers were told `CURSOR_EXPIRED`, but the changes until they watched again were in no feed.

**Cause.** The fix of K30a made the feeds stale at every recovery.

**Fix.** The round that a recovery adds says whether it found every round that may have been answered. If so the numbers still leap, but the feeds go on.

**Cost.** One field in that round. If all the folders are old copies, `recover` sees no loss, and a cursor from the lost rounds skips events as before K30a (K30d, open).
A cell that is rolled back whole does the same with no `recover` at all. To have both, a feed would need a gap in its sequences, which is a change of the rules.

**Test.** `TestAFeedOutlivesARecoveryThatLosesNothing`, and `TestAReaderIsToldOfARecoveryThatMayHaveLostEvents` for the other side.

**Attacked,** by reading. A second recovery, before any seat had journaled the first one's leap, forgot what the first had lost. It now stops the feeds if a folder knows of the first (`recovery.TestFeedsGoOnOnlyOnceAnEarlierRecoveryHasEnded`).
K30d needs no more than two seats' folders to be a little old, or one and a liar, if the third seat lagged. Several cells were not looked at.

**Under [rules 6](../rules-6.md).** Every leap is now marked, and feeds go on after it with a gap, which closes K30d ([the move](../moving-to-rules-6.md)).
