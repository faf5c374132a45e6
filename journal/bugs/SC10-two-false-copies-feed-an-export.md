# SC10: two false copies feed an export

This is open. Independent testing of 0.8.0 found it.

## How it shows

In a pool of three, two executors have the same false record, as a rotten copy and a liar that backs it would. `export` succeeds with that record.

## Cause

When no copy is left to ask, the gateway releases a range that two variants agree on, even if the third has contradicted them (`inquiry.verdict`). Its reply does not say so.
Nobody can tell that case from two sound copies and a liar, so no right answer can be given.

## What a fix needs

| Option | Verdict |
|---|---|
| The gateway refuses such a range. | One liar then stops every backup, `fsck` and `store set` of a small pool. `TestCopyNeedsTwoVariantsAndTheirBytes` demands that it cannot. |
| The command takes only ranges that three variants gave. | Its refusals look alike for a copy that differs and one that is slow, so one slow machine would fail a backup. |
| The reply names the copies that contradicted a range which is not corroborated. | This is the fix, and is not built. |

That takes a field in `CopyRangeReply`, which the gateway fills from `Poll.Dissent`, and no change of the rules. `export` would then finish, keep its file and mark under another name than `FILE`, name the executors on both sides, and fail.
So a liar could cost no backup, and no backup in doubt would replace a good one. A gateway of 0.7.0 would leave the field empty.

## Test

The script `SC10-two-false-copies-feed-an-export`, which is expected to fail.
