# M14. After a restore, any user could read any file

R5 is the same bug.

## How it showed

A user gave the size, digest and locator of root's private file to a file of her own, and read that through root's mount.

## Cause

The inode in a locator was checked only if the locator named this cluster, and a restored file's names the cluster that was backed up.

## Fix

The inode is checked for every locator, since an import keeps inode numbers. A blob that the old cluster made after the backup names a number
that no new file can get, because an import skips those. Both changes came with rules 4; this entry adds the test.

## Cost

None.

## Test

`blob.TestARestoredFilesLocatorOpensNoOtherFile`, which fails with the old condition put back.

## Attacked

A second reader saw the test fail with the old condition, and the reproductions of M14 and R5 pass.
