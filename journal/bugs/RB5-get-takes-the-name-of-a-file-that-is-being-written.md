# RB5: `get` took the name of a file that was being written

## How it showed

It was found by independent testing of the fixes to the archive's commands. With no slash, `get` onto a mount replaced a new file that another mount was writing. It also replaced an open local file with two names, whose mode alone differed. Both writers' synced data was lost, as in 0.5.0.

## Cause

The kernel grants a lease on FUSE without asking the file system. And only empty files were tested for writers.

## Fix

No regular file is replaced unasked unless a read lease shows it to have no writer. On FUSE, but for a plain `fuseblk` disk, nothing counts as shown.

## Cost

Such files need the slash there, and so do another user's.

## Test

In `client/archive`, and failing without the fix: `TestGetLeavesAnEmptyFileThatAnotherMachineMayBeWriting` and `TestGetLeavesALinkedFileThatIsBeingWritten`.
