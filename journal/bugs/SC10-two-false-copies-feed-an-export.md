# SC10: two false copies feed an export

This bug is open. It has only been narrowed.

## Who found it

Independent testing of 0.8.0. It was a known issue.

## How it showed

In a pool of three, two executors had the same false record, as a rotten copy and a liar that backs it would. `export` succeeded with that record, though the third had contradicted them.

## Cause

When no copy is left to ask, the gateway releases a range that two variants agree on. Its reply did not say that a third had differed. Nobody can tell that case from two sound copies and a liar, so no right answer can be given.

## What was tried

The reply names the copies that contradicted a range which is not corroborated. The command asks five times, in case another copy was only late. It then finishes, keeps the backup as `FILE.disputed` with its mark, and fails.
That alone left the script failing in 3 runs of 3. The cell's audit had found the difference too, and kept ejecting the sound copy, which so answered no range.
So an ejection as wrong disputes the export too, if it was not mended before that began and the other variants have too few copies to corroborate each other.

So a liar costs no backup, and one that is known to be in doubt replaces no good one.

| Other option | Why not |
|---|---|
| The gateway refuses such a range. | One liar then stops every backup, `fsck` and `store set` of a small pool. |
| The command takes only ranges that three variants gave. | Its refusals look alike for a copy that differs and one that is slow, so one slow machine would fail a backup. |

What remains: if the sound copy is silent, or has already been rebuilt from the false ones, nothing contradicts them. This was first taken for a narrow case, and the bug for fixed.
Independent testing then exported in a loop, and showed that it is the usual end: the rebuild takes seconds, `status` says healthy, and the next `export` succeeds with the false record. The script had passed because it exported only once.
`fsck`, recounts and `store set` still go by two against one, as every reply does.

## Cost

One field in `CopyRangeReply`. A gateway of 0.7.0 leaves it empty, and an `export` of 0.7.0 passes over it, so both behave as before. In a pool of three, one liar or one damaged copy fails exports until it has been rebuilt.

## Test

`test/known/scripts/SC10-two-false-copies-feed-an-export` is expected to fail.
The narrowing has `TestARangeThatTwoCopiesGiveAgainstAThirdIsDisputed`, `TestARangesReplyNamesTheCopyThatContradictedIt`, `TestAnExportComparesTheEjectionsBeforeAndAfterItsReading`, `TestACopyThatASmallPoolEjectsAsWrongDisputesAnExport` and `TestADisputedBackupIsKeptApartAndFailsTheExport`.
