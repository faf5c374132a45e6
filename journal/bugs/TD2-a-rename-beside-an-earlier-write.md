# TD2: a rename published a mapped file as zeros

## Who found it

Independent testing of the mount against a local disk, on 1bceb6ac.

## How it showed

If a descriptor that was still open had once written to the file, a rename did not save a closed descriptor's mapping.

## Cause

A write's turn lasts until something ends it, and `saveBeforeNaming` skipped a file that had one.

## Fix

The call ends the turn of the view that Linux has locked for it, and waits for any other. A link names that view. For a rename it is the only one, or the one that the thread has just looked up.
A file also counts as lying in each directory into which this mount has renamed or linked it.

## Cost

With `--cache` or a hidden caller, a rename of such a file that has several views may wait 10 to 20 s, and then give `EBUSY`.

## What remains

A directory's rename does not save a mapped file that another client has moved into it.

## Test

`TestANewNameShowsWhatWasMappedThoughAnotherDescriptorHasWritten` and `TestRenamingADirectorySavesAMappedFileThatWasMovedIntoIt`. Both fail without the fix.

## Attacked

Files and directories were renamed beside idle, busy and ended writers, with one and two views, with and without `--cache`. Of 18 cases 17 showed the mapped bytes, and one gave the `EBUSY` above.
