# RM7: a first count that broke off lifted the limit of files

## Who found it

Independent testing of the fix of A15.

## How it showed

After `quota set` was killed, the volume came to "301 of 200 files". Under 0.5.0 the limit bound, counting from zero.

## Cause

The mark of an unfinished count lies in the top byte of that limit.

## Fix

In part: the mark goes into a limit that is not in use. If both are, that of files still binds only once the count has ended, and `quota` says that it has not. A whole fix needs a flag in the account, which is a rule.

## Cost

Until then, gRPC's `Usage` and `df` show the marked limit.

## Test

`ledgerline.TestALoneLimitOfFilesBindsThoughItsFirstCountBrokeOff`, and for the rest a script that is expected to fail.
