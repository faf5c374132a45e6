# R18b. `collect` destroyed what a cell had forgotten, after that had been seen or could have been

## How it showed

A store had blobs with numbers that the cell had not drawn, as after a rollback of all its disks. There were three ways to their loss.

- `collect` refused, and named one blob. Once the cell had passed the numbers, `store set` ended the refusal, and the next `collect` removed them all.
- `store set` refused, and noted nothing. The cell passed the numbers, and `collect` saw nothing amiss.
- `up` started on the old data, or in a copy of the folder, and did not look.

## Cause

[The check of the numbers](R18-collect-in-another-life.md) works only until the cell catches up. What it found was kept only by `collect`, only for one cell, and only until `store set`.

## Fix

Whoever finds such a blob notes it in each cell that is behind, and `up` looks at each start. `store set` turns the note into a number below which no blob is ever collected.

## Cost

`up` lists the store before it is ready, for at most 30 s. After such a note, true or planted, the blobs that are there at the next `store set` stay for good.
The assignment has a new field, which older programs ignore.

## Test

`blob.TestAForgottenBlobThatIsPutBackIsSpared` and `TestACopyThatTakesTheStoreSparesWhatTheOriginalHadSaved`.

## Attacked

A third reader read the later change. By reading, forgotten blobs are not spared if they were out of the store at `store set`, and nothing notices a forgotten save whose numbers the cell had drawn before the rollback.
Those are R18e and R18d. [Their fix](R18c-collect-in-another-history.md) replaced all of this one, and its first test.
