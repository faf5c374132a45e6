# Under rules 7, `undelete --since` refused a file that had been empty

## Who found it

Independent testing of the fixes of RI4 and Y18a. Release 0.6.0 did not have it.

## How it showed

After `touch f`, and later `echo b > f` through a mount, `undelete --since --replace` said that the trash did not show what `f` had held, left it, and exited 1. The trash had the record.

## Cause

Truncating an empty file sets its mtime and puts no record. So the record of the filling has a recent mtime, which was taken for the trace of an overwrite under rules 6.

## Fix

A record of an empty file that had never been overwritten is the first that there can be, so none is missing before it.

## Test

`archive.TestUnderRules7AnEmptyFileThatAShellOverwroteComesBack`.
