# Y19: `trash drop` of a path with `..` after a symlink dropped another file's record

## How it showed

Independent testing of the trash on 5b613b91 found it. `rm /v/link/../x` removed `/v/p/x`. `trash drop` of the same path dropped the record of `/v/x`, and `collect` removed its contents.

## Cause

The lookup that `trash`, `trash drop` and `undelete` share cleaned its path as text. That also kept a final `/.` from following a symlink.

## Fix

The cell resolves the path up to its last `..`, and the lookup goes on from the real path of what that reached.

## Cost

`..` after a name that has been removed is refused. That name may have been a symlink.

## Test

`TestAPathMeansTheSameInTheTrashAsItDidToTheRemoval` in `client/archive`.

## Attacked

`trash` and `undelete` took `..` rightly in a second cell, and through the root.
