# N1b: a recount left out removed files that were still open

## Who found it

Testing of the fix of [N1a](N1a-quota-escapes.md).

## How it showed

With 400 of 1,000 bytes open but unlinked, it set 600, and closing the file left 200.

## Cause

No request lists an account's orphans.

## Fix

The command surveys a copy of the cell, as the migration does, and corrects the figure by what that shows.

## Cost

One copy of the cell, or more if it had to correct. A recount that is killed between the count and the copy leaves the figure too low until it is repeated.

## Test

`ledgerline.TestAFileThatIsOpenAndUnlinkedDuringARecountGivesNoRoom`, which now runs the command on a real cell, since the model cell cannot be copied.

## Attacked

A recount that was repeated after a failed copy found RM5.
