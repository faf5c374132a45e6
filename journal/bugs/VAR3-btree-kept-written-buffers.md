# VAR3: `btree` kept written buffers, and outgrew its memory

**Found by** independent testing of the variants on 1270936f.

**How it showed.** 30,000 symlinks with long targets made an executor of 256 MiB hold 527 to 674 MiB, and cost it its seat. A plain import of 10 million files had 308 MiB live.

**Cause.** A branch that had split kept its buffer for its readers, and was no longer counted. But the wheel kept the branch for up to a lap, and the list of due branches until that next grew.
A grafted branch also kept alive the whole batch of which it had a part.

**Fix.** A branch that leaves is taken off both, and a graft copies its part. [The measurements](../variant-btree-at-size.md).

**Cost.** One more copy of a resync's records.

**Test.** `store.TestABranchThatHasSplitIsNotKept` and `TestAGraftDoesNotKeepItsWholeBatch`.
