# UA1: two counts at once doubled a volume's figures

**Found by** independent testing of [the fix of SIZ4](SIZ4-VAR1-a-recount-beside-writers.md), before it landed.

**How it showed.** Two `quota set` ran at once on 20 files. Both succeeded, and the volume counted 40.

**Cause.** Each added the difference that it had found, and nothing checked the sum.

**Fix.** A walk sets its figures outright again, which can be repeated, and its feed shows any write that this undid. So does a survey's first correction, if the figures have not moved.
A difference is added only beside writers, and a further survey always checks it. Two counts that overshoot in step notice that, and then take turns by lot.

A lock between counts was the other option. Any user could take it, and so keep every count from ending.

**What remains.** Two counts at once of a busy, miscounted volume can use up their ten surveys. They then fail and say so, and the figures are wrong until one is repeated.

**Test.** `TestTwoCountsAtOnceCountNothingTwice` in `cmd/ledgerline`. The lot has no test.
