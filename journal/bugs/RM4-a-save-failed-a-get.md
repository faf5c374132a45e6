# RM4: a save failed a `get` into a folder that existed

## Who found it

Independent testing of the fix of J34.

## How it showed

A new file was renamed over one that had been copied, and `get` said that something else had its name. 0.5.0 succeeded.

## Cause

`get` went back for the new file, and knew a copy for its own only if it had made the top.

## Fix

It also remembers the local files that it has made. One that was there before the run is still refused.

## Cost

8 bytes for each file that it makes in such a folder.

## Test

`archive.TestGetReplacesItsOwnCopyInAFolderThatItDidNotMake`.
