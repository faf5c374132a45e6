# CLI4: an open beside a removal gave a descriptor that took no lock

## Who found it

Independent testing of the clients and connectors on 1270936f.

## How it showed

9 of 629 opens beside a program that kept replacing the file succeeded, and then `flock`, `fchmod` and `fgetxattr` gave `ESTALE`.

## Cause

Such an open counts as having come first. The cell has destroyed the inode by then, and the mount asked it all the same. [J94](J94-two-needless-estales.md) came to the same state by another way.

## Fix

The mount keeps the locks and attributes of such a file, which no other machine can reach (`destroyed.go`). It cannot know the extended attributes that went with the inode. So an open of a file that had some is turned back once, and a new file that has some keeps its handle until its release.

## Cost

A third write to the cell for a new file with extended attributes.

`ESTALE` remains for those attributes if the second try loses the race too. With an ordinary certificate, locks still fail if the file is not destroyed but only out of the user's reach, since another client may then hold one.

## Test

`TestAFileThatIsRemovedAsItIsOpenedTakesLocksAndAttributes` and `TestAnOpenBesideAReplacementGivesAFileWithItsXattrs` in `internal/front/mount`.
