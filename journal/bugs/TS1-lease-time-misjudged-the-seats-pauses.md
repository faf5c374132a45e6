# TS1 and TS3: lease time misjudged the seats' pauses

**Found by** independent testing of slow machines on deb08c00. Both came with [the fix of REC4](REC4-sessions-ended-in-a-pause-of-the-executors.md).

**How they showed.** With all executors stopped for 0.75 s in every 0.85, a dropped lease of 3 s lasted 11 s, where 0.7.0 took 3.6 (TS1).
And a pause of 0.6 s just before one of 4 s let sessions of 500 ms end again, though they were kept alive (TS3).

**Cause.** The usual wait was the longest recent one of up to 0.7 s. So longer ones never became usual, and one short one did at once.

**Fix.** It is the second longest, and a longer wait counts as 0.7 s. A wait that follows a shorter pause than that within 150 ms is the second already.
Without that, `TestLeaseTimeKeepsItsPaceWhileTheSeatsAnswerInFits` got 77% where it demands 80.

**What is left (TS3a).** After two such pauses within a few seconds, or straight after one, the next is charged up to 0.7 s, as every pause was in 0.7.0. A session shorter than that can then end while its keepalive is unanswered, though never before its TTL.
Until the pause ends, nothing tells it from the others, and lease time would crawl if those were not charged.

**Tests.** `monitor.TestLeaseTimeRunsWhileTheSeatsAnswerInFitsThatAreRefusedFor` and `TestOnePauseOfTheSeatsMakesNoWaitUsual`.
