# KN37: the first listing after very many deletions is unbounded (open)

**Found by** a reading of the journal. [A hunt](N1-a-hunt-in-rules-4.md) had measured it, and got nobody ejected by it.

**How it shows.** After all but the last of a directory's 100,000 files are removed, a new seat of `lsm` takes 54 reads and 11 ms or more for the first page. With a million it took 514 reads and 215 ms, in one run on a busy machine. Later pages take 12 reads at most.

**Cause.** A deletion is a record until a merge reaches the oldest run, and only a scan finds out that many lie side by side. The specification does not let a page end early.

**Why it is open.** None of these was built.

| Option | What is in the way |
|---|---|
| A page ends after so many deletions | Replies would depend on each variant's merges, and so differ. |
| The machine walks each stretch as it is deleted | Scattered deletions form a stretch only at their end, and a new seat knows nothing. |
| Records for ranges of deleted keys | A new format, and a standby would have to read around each deletion to know that a range is empty. |

**Test.** `lsm.TestTheFirstListingAfterManyDeletionsIsBounded`, with the tag `known`. The other variants' pages tell of the same.
