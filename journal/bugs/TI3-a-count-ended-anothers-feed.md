# TI3: a count ended another's feed

## How it showed

Independent testing of the operator's tools found it. A reader with uid 0 began to watch a volume while `quota set` counted it. When the count was over she got `INVALID`, and lost her unread events.

## Cause

A directory has one feed for all superusers. The count ended it because it had begun it, and a second `Watch` left no trace.

## Fix

Under rules 7, a superuser's feed is provisional while its record has the gid `NoGroup`, and a `Watch` gives it the caller's gid. A caller with that gid ends only a provisional feed. The count acts with it.
The gid of a superuser's feed meant nothing before, so no record changes its format, and the same requests work under rules 5 and 6, which keep the bug.

To leave every count's feed in place was rejected: each write in the volume would cost an event for good.

## Cost

Of two counts of one volume at a time, the first to finish can still end the feed of the other. That one fails as if writers had outrun it, and asks for a recount.

## Test

`ledgerline.TestACountEndsNoFeedThatAnotherAskedForMeanwhile`, which fails without the fix, and `spec/cases/12-provisional.txt`.
