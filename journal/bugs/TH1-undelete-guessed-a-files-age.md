# TH1, TH7: `undelete --since` guessed a file's age

## How it showed

Independent testing of the clients on a8b21141 found both. An old file that was touched and then appended to stayed spoilt, and a new deposit with old times lost what had been appended. Both runs exited 0.

## Cause

Where a file's number lies between the last that is known to be older than the time and the first that is known to be newer, its atime was taken for its birth.

## Fix

If that atime may have been set, and the two readings give different contents, the file is left alone and named.

## Cost

Such a run fails although the guess might have been right. No node has a time of birth, so nothing can tell.

## Test

`TestAGrownFileOfUnknownAgeIsNamedAndLeftAlone` in `client/archive`.
