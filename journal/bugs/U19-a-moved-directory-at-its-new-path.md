# U19: a moved directory gave `ESTALE` at its new path

## Who found it

Independent testing of the mount on 5b613b91.

## How it showed

Up to a third of the opens failed at once, while files were being made in the old parent.

## Cause

Linux cannot move a directory in its tree while the old parent is locked. It fails the lookup, and tries only once more.

## Fix

The second try waits at the new parent until the mount has shown Linux the move. If the first walk fails, the mount looks the old name up, so that Linux forgets a directory that is not in use.

## Cost

A directory that is in use, and whose old parent is locked at every try for 5 s, still gives `ESTALE`. The lookup of the old name detaches what is mounted beneath it, as anybody's would.

## Test

`TestAMovedDirectoryIsFoundWhileItsOldParentIsLocked`.

## Attacked

The change was read, and its script passes with and without the trigger. No other case was tried.
