# SA4: `history` left out the gap before the log

**Found** by independent testing of S3, the audit log and receipts on fdd81a9d. A path that a file had had and lost before `audit start` showed a history with no gap.

**Cause.** The gap was dropped unless a known inode was older than the log.

**Fix.** It is always shown. Dropping it beneath a directory that was made on record would be unsound too, since that directory's path may have had a forerunner.

**Cost.** Every history has one more line.

**Test.** `TestEveryHistoryBeginsWithTheTimeBeforeTheLog` in internal/tools/audit.
