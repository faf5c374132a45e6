# RI2: `undelete --since` brought a new file back as its first piece

## How it showed

Independent testing of the redesigned `undelete` found it. A file was made since the time in three saves, and removed. It came back as its first line, with exit 0. `--replace` cut a live one down so, as in 5b613b91.

## Cause

A save that adds to the end is an overwrite, and since Y2's fix a removed name takes its first record of any kind.

## Fix

A file that did not exist at the time is followed through the saves that only added to its end. The digests of its earlier states are compared with the beginnings of the last. Sizes alone would take longer spoilt contents for growth, and taking the removal's record would bring Y2 back for new files.

## Cost

Such a file is read once, or a logarithmic number of times if it was spoilt after it grew. The survey keeps each record, where it kept one for each of the contents. A new file that is changed in the middle, as a database is, still comes back as it was before that.

## Test

In `client/archive`, and failing without the fix: `TestANewFileIsNotCutDownToItsFirstPiece`.
