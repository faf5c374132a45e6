# RH4: a resumed `verify` passed a folder that had moved in and then gained an entry

## Who found it

Independent testing of the fix of A24.

## How it showed

The run exited 0, though nothing had read the folder's damaged file. The other half of this bug, about a hold on the root, needs a rule.

## Cause

A move was recognised by a ctime that differs from the mtime, and a later entry makes them equal.

## Fix

A move also stamps the directory that it comes to. So a directory counts as moved if it and the one above it have both changed since the run began. For the root that goes by the latest mtime in any cell, since the run's own records move its ctime. `Moves` would not do: it leaves out renames within one directory.

## Cost

A resumed run reads again all beneath a directory which, like its parent, has merely gained an entry.

## Test

`archive.TestAResumedVerifyReadsAFolderThatMovedInAndThenGainedAnEntry`.

## Attacked

The change was read, and its script passed with and without the trigger.
