# Y6: a resumed `undelete` gave another tree

## How it showed

Independent testing of the trash on 5b613b91 found it. Hard links were split, and symlinks and FIFOs left to root.

## Cause

The second run passed over live names, so it never learnt the copies of the first. It knew unfinished directories only by their mode. Symlinks and FIFOs had been mended with `put`.

## Fix

A live file that bears a former name of an inode, and is all that its copy would be, gets the missing links. A directory is made together with a mark that names its original. Any step is repeated after a short outage. See [the design](../undelete.md).

## Cost

One more write for each directory.

## Test

In `client/archive`, and failing without the fix: `TestARunThatIsKilledAtAnyStepIsResumedToTheSameTree`, `TestARunOutlastsAnOutageThatLosesItsAnswers`, `TestAnyHistoryIsUndoneByRunsThatAreKilledAndResumed`.

## Attacked

On rules 7 its script passes, with and without its trigger. Random shell commands spoilt trees with links, and killed runs undid that beside `collect` while servers were killed and paused, also on a trash of 5b613b91. All contents, modes and owners came back.
