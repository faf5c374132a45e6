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

## Attacked

Ten orders of touching, appending, overwriting and removing were undone. No new file was named wrongly.

RU3: a file that grew and was then removed or overwritten came back by the guess, and the run exited 0. A run over the tree also brought back a growth that had just been undone.
Now each file is named whose two readings differ. It comes back by the guess, unless it holds its earlier contents already. The test is `TestAFileOfUnknownAgeThatGrewAndThenWentIsNamed`.
