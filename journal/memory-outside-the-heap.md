# Keeping the flag when a variant's memory is outside the heap

**The problem.** With 110 million files under `ingest`, the SQLite variant's active held 2,468 MiB, with `executor_memory` at 2,048. Its
mappings showed 1,002 MiB of Go heap, of which 387 were live, and about 1,390 outside it. The collector's limit, nine tenths of the flag, counts only the first.

**The choice.** Lowering that limit by what is outside was the first idea, but the bbolt variant sets it too, and the two would undo each other.
So once a second the host reads its anonymous memory, and lowers the heap's *growth* between collections to what still fits, though never below 20%.

**The result**, at that size: a peak of 2,045 MiB in two minutes of `ingest`, which is only just inside. With 3 GB a machine it was 1,907 in three runs,
against 2,298 in four before. What the extra collections cost was not measured apart; the rate held.
A variant whose live memory alone is too much is not stopped by this.
