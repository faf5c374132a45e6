# TF4: a repeated `put` or `get` split hard links

## How it showed

It was found by independent testing of the archivist's commands on 1bceb6ac. Files that had been copied got second names, and the command ran again with no slash. Of 20 pairs `put` split about half and `get` all, with exit 0. Release 0.5.0 did so too.

## Cause

A new name that was met first became a new file. The old name's copy had the right contents, and was kept as unchanged. Every other failure of a link ended in a silent second copy too.

## Fix

A further name whose copy has the same contents is replaced by a link, if that copy is known to have no writer and no extended attribute would be lost. Any link that cannot be made is named as a failure, except in a vault, and the name still gets its contents.

Linking the new name to the old copy would save storing it again. But it needs all of a file's names before the first is placed, and two old copies would still have to be joined.

## Cost

A target that has no hard links, such as exFAT, now makes `get` of a tree with some exit non-zero. Under rules before 7, `put` joins two copies only with the slash, and otherwise names them.

## Test

In `client/archive`, and failing without the fix: `TestARepeatedCopyKeepsNewHardLinks`, `TestPutNamesALinkThatItCannotMakeSafely` and `TestGetNamesALinkThatItCannotMakeSafely`.
