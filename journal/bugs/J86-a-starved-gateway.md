# J86: an overload of a starved cell ends partly in unknown outcomes (open)

**Found** by `TestACellThatCannotKeepUpStaysWhole`, which sets no limit on them. With the cell on one core, one run had 102,706 writes done, 108,808 refused and 28,462 unknown.

**Cause.** The gateway reads more slowly than the client sends, so even its refusals come too late ([the first study](../rare-failures.md#no-refusal-from-a-starved-cell-cause-shown-and-mended-in-the-client)). That was not traced again in this run.

**Not fixed.** Only the client can refuse sooner, and a limit from the rate of replies would also refuse calls in an election.

**Test.** `TestAStarvedCellRefusesWhatItCannotDo` is expected to fail, but needs a core that is busy enough.
