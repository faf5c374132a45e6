# J34: `get` and `verify` exited 0 without a folder that had moved

## Who found it

A reading of the journal, and then a script on 5b613b91.

## How it showed

A folder moved from where the walk had not been to where it had. The copy lacked it, and `verify` said "0 bad" of its damaged file. `find`, `du` and `ls -R` missed it too, or met it twice.

## Cause

Each directory was listed once.

## Fix

All five use `walk.Whole`, which goes back to directories whose version has changed, or says that the tree changed ([going-back](../going-back.md)).

## Cost

A read for each directory in each pass, and 19 bytes of a temporary file for each entry. `du` prints at its end. Some moves now fail the command.

## Test

`TestGetGoesBackForWhatMovedBehindIt` and its neighbours in `client/archive/moving_test.go`.

## Attacked

The change was read, and its script passed with and without the trigger. Timed and random renames between the steps of a walk found RM1 to RM4 and RM8.
