# S24, S25 and K25: attributes that told or allowed too much

## How it showed

- S24: a user found the six digits in root's private file from the digest that `Stat` gave.
- S25: anybody changed a symlink's xattrs, and read and set `trusted.` ones.
- K25: a `SetAttr` of the size alone kept the old digest, and the file could no longer be read.

## Cause

Attributes were the same for every caller. The cell knew no namespaces of xattrs, and a symlink's mode is 0777. Nothing tied a size to a digest.

## Fix

Rules 5 (SPEC §19.5).

- A caller who may neither read nor run a file, does not own it, is no administrator and has no handle that reads it gets no locator, and a digest of all ones.
  The digest is not left out, because to every mount a file without one holds only zeros: it would read those, and save them over the contents.
- A symlink's xattrs are its owner's. Only the superuser writes `trusted.` and `security.` ones, and sees the former.
- A new size without new contents is `INVALID` for a file that has a digest, unless it is 0. To drop the digest would lose the contents.

A personal mount asks for hidden contents through a handle that reads the file, if it has one. Otherwise it tells them apart by the inode's version, so that it
replaces nothing that it has not seen, and remembers what it saved itself. A write that needs the old contents gives `EACCES`.

## Cost

A personal mount cannot append to another user's file that it may write but not read: it cannot fetch the old contents. Whoever may run a program still learns its digest, since such a mount must load it.

## Test

`spec/cases/19-attributes.txt`. `19-upgrade.txt` shows the old answers under rules 4. For the mount, `hidden_test.go` in `internal/tools/mount`.

## The tools

The client refuses to set the digest that stands for a hidden one, `blob.Fetch` answers `ACCESS_DENIED` for it, and `stat` prints `hidden` (`TestAHiddenDigestCannotBeSet`, `TestAHiddenDigestIsShownAsSuch`).
On a real cell: `TestStatHidesTheDigestOfAnUnreadableFile`, `TestOnlyTheOwnerChangesASymlinksXattrs` and `TestAFileCanBeReadAfterItsSizeIsSet`.
