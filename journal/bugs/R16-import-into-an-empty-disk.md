# R16. `import` could not fill an empty disk, and found that out last

## How it showed

Into an empty mount point, or a symlink to an empty folder, `import` wrote every seed beside it, failed, and deleted its work.

## Cause

The draft was made in the parent, and renamed over the folder.

## Fix

If the folder exists, the draft and the scratch files are made inside it, and the draft's entries are moved up with the layout last. A `lost+found` does not count as contents.

## Cost

A crash during those few moves leaves a folder without a layout, which must be emptied before the import is repeated.

## Test

`TestAnImportFillsAnEmptyFolderWhereItIs` fails without the fix.

## Attacked

Its test was run again, and passed. By reading, an import that is killed leaves its draft in the folder, which the next refuses as not empty.
