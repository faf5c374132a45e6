# Y13a: a file comes back into a directory that has been opened since

## Who found it

What the fix of [Y13](Y13-private-contents-made-public.md) left.

## How it showed

A file of mode 0644 was removed from a directory of 0700, which then got 0755. After `undelete` everybody could read the file.

## Cause

No record has a directory's earlier mode or place. Each entry that is made or removed stamps it just as a `chmod` or a move does, and hides an earlier stamp.

## Fix

At first there was none. Two refusals were built, and run against the tests of `undelete`. Both pass this bug's test.

| Refuse if a directory above the file | Outcome |
|---|---|
| has been stamped since the removal | Safe, but a second removal from the same directory is such a stamp. Four ordinary tests failed before the last of them ended the run. It would end `undelete` in place. |
| has a ctime that is later than the removal, and is not its mtime | Not safe, since any later entry hides the `chmod`. It also refuses after a hold, an extended attribute or a set mtime, which `rsync --delete` leaves everywhere. One ordinary test failed. |

Narrowing the file in those cases would lose modes as often. A fix needs a rule: a record for each change of a directory's mode, owner or parent.

Rules 8 give each directory the time when it was last opened, and the file now comes back for its owner alone. See [the design](../undelete-and-opened-directories.md).

## Cost

Two reads for each live directory on a way. A harmless opening or move costs the modes too.

## Test

`archive.TestAFileStaysPrivateIfItsDirectoryWasOpenedAfterItsRemoval`, and the others in its file.
