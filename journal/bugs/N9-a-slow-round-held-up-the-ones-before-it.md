# N9: a slow round held up the votes on the rounds before it

## How it showed

`TestARoundThatIsSlowInEveryVariantEjectsNobody` failed in a run of the whole suite. One round took every executor 8 s. All three holders were
overtaken after 3 s, for owing a vote, by challengers that were then just as stuck. No answer was wrong.

## Cause

A seat executes rounds in batches, and passed none of a batch on until all of it was done. The logs do not show the batches, so the rest is inferred.
The holders had the slow round behind a quick one in one batch. The challengers' batches ended between the two, so they voted on the quick round,
which settled it, and the holders then owed that vote for as long as the slow round lasted.

## Fix

The executing worker shows which round it has reached. Once a batch has taken 0.2 s, the seat passes on the rounds before that one. A debt counts only from 0.5 s.

By reading, a read that is slow in every variant can still hold up the earlier rounds of its batch in the same way.

## Cost

One atomic store a round. It was not measured.

## Test

`executor.TestASlowRoundHoldsUpNoVoteOnTheRoundsBeforeIt`, which fails without the fix. The test that showed the bug is unchanged.

## Attacked

A second reader found no race, and no fault in the counts of views, in stopping, or at a leap, all by reading. The last round of a batch still waits for a poll of the timers that stalls.
