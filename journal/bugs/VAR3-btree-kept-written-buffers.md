# VAR3: `btree` kept written buffers, and outgrew its memory

**Found by** independent testing of the variants on 1270936f.

**How it showed.** 30,000 symlinks with long targets made an executor of 256 MiB hold 527 to 674 MiB, and cost it its seat. A plain import of 10 million files had 308 MiB live.

**Cause.** A branch that had split kept its buffer for its readers, and was no longer counted. But the wheel kept the branch for up to a lap, and the list of due branches until that next grew.
A grafted branch also kept alive the whole batch of which it had a part.

**Fix.** A branch that leaves is taken off both, and a graft copies its part. [The measurements](../variant-btree-at-size.md).

That mended the import, but the script still held 481 MiB, in its removals. Their records in the trash ascend, but each batch overlaps the last, so none was grafted. They piled up in one buffer behind its own drain, which copied it twice.

| Change | The script's most memory, MiB |
|---|---|
| The end of a batch is grafted too, a buffer may have a quarter of the limit, and [the host keeps fewer checkpoints](large-checkpoints-piled-up.md) | 272 to 331, and an ejection in one run of three |
| Packing a large record allocates nothing, and a small cache takes none | 246 to 249, and no ejection in five runs |

**Cost.** One more copy of a resync's records. `btree` still takes a quarter more processor time than `isam` for this load.

**Test.** `store.TestABranchThatHasSplitIsNotKept`, `TestAGraftDoesNotKeepItsWholeBatch` and `TestAscendingBatchesThatOverlapDoNotPileUpBehindADrain`.
