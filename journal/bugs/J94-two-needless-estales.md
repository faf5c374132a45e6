# J94: two needless `ESTALE`s

## Who found it

A review of the documents and the journal, as a suspected bug.

## How it showed

`open` with `O_CREAT` failed if it twice lost the race for another user's file in a sticky directory. And `flock` and `fchmod` fail on an open new file that another client removes within 0.1 s of the close of a copy of its descriptor.

## Cause

The mount left the first to the kernel, for the sake of `fs.protected_regular`, and that tries only twice. In the second, the save closed the cell's handle, so the removal destroyed the inode.

## Fix

The mount applies `fs.protected_regular` itself (`sticky.go`), and opens the file.

## Cost

One read of `/proc/sys` after a lost race.

## What remains

The second is open, and no fix was tried. Reads and writes work, and nothing is lost. It needs a third write for every new file, or locks and attributes that the mount keeps by itself.

## Test

`TestCreatingLosesTwoRacesInAStickyDirectory` fails without the fix. The known test is `TestAFileThatIsRemovedDuringItsPauseTakesLocksAndAttributes`.

## The later fix

The mount now keeps such a file's locks and attributes itself ([CLI4](CLI4-an-open-beside-a-removal.md)), and the known test is an ordinary one.
