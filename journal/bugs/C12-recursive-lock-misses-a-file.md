# C12, S9, M15: `hold -r` reported success and left a file unheld

## How it showed

While the command worked, the owner renamed a file to where the walk had already been. The command exited with 0, and the owner removed the file. `retain -r` has the same walk.

## Cause

Each directory was listed once, and a locked directory's entries can still be renamed.

## Fix

The walk notes each directory's version from before its listing, and reads them all again at the end. It lists those that have changed again, until none has. There was then a moment at which the tree held nothing that the run had not dealt with. After eight more passes it names the directories that still change, and fails.

## Cost

One more read for each directory, and memory for each. The command fails on a tree into which somebody writes without pause, though it has locked what it met. The root is listed again in every pass, since its version is only one cell's.

## Test

`TestARecursiveLockCoversAFileThatMovesToWhereItHasBeen` in `cmd/ledgerline`, which fails without the fix, and `TestARecursiveLockFailsIfAFileKeepsEscapingIt`.

## Attacked

The original reproduction passes, and the test fails with the fix taken out.

Found and fixed: with several cells, `hold -r /` missed a file that moved to the top of another cell, under a name that had a forward already (`TestARecursiveLockOfTheRootCoversAFileThatMovesToTheTopOfAnotherCell`, which failed before).
By reading: if the root takes more than one page, a file that keeps moving between such names could still be missed.
