# J100: two tests of open files passed only on a shared mount

## Who found it

A reading of the journal on 5b613b91.

## How it showed

On a user's mount they gave `ENOENT` and `ESTALE`.

## Cause

That of [Q1](U6-a-replaced-file-on-a-users-mount.md).

## Fix

The same.

## Cost

None.

## Test

`TestAFileThatIsRemovedAsAUserOpensItOutlivesACollection`, and `TestAnotherClientRemovesAFileDuringItsPause` with both certificates.

## Attacked

The change was read, and the scripts of U6 and Q1 pass.
