# R18g: a deposed leader's history replaced its successor's

**How it showed.** Once, in the check of the promises (`mounts --cells 2 --seed 865283`). From about a leader's pause on, saves in one cell crawled and `collect` failed. Nothing was lost.

**Cause.** A gateway kept whichever history came last. One from a deposed leader lacks the present reign, so each save waited 10 s for that. That this was the run's cause is inferred: 47 plain pauses did not repeat it.

**Fix.** A gateway keeps each monitor's latest history, and uses that of the leader whose view it goes by.

**Cost.** None.

**Test.** `voter.TestADeposedLeadersHistoryDoesNotReplaceItsSuccessors`, which failed before.
