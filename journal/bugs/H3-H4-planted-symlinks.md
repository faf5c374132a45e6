# H3, H4: an administrator's commands followed a user's symlink

## How it showed

Independent testing of security on 5b613b91 found both. A user left a symlink at a name in the root. `vault create` then made the vault in her directory, and she later pointed the name at a forgery (H3). `chown` gave her another's directory (H4).

## Cause

A step followed any symlink, although the root is sticky and open to all, as `/tmp` is. And the commands that lock took a path that no lock can protect.

## Fix

[Rules 7](../rules-7.md) refuse a stranger's symlink in such a directory, as Linux's `protected_symlinks` does, but in every component. With several cells the client follows symlinks itself, and refuses the same (`client/unfold.go`).
A forward is a user's symlink in the root too. With `Direct` it still gives `LOOP`, which sends the client to read it. Exempting forwards by their target was rejected, since anybody can make a symlink look like one.

`vault create`, `hold` and `retain` refuse another user's symlink anywhere in the path, under any rules (`cmd/ledgerline/planted.go`).

## Cost

A user's symlink in `/` no longer works for others: root must own it. A mount leaves following to Linux, and so to that machine's `fs.protected_symlinks`. A client of 0.5.0 with several cells still follows such a link.

## Test

`spec/cases/05-planted-symlinks.txt`, `TestAStrangersSymlinkInAStickyDirectoryIsNotFollowedInAnyCell` and `TestNoLockIsPlacedThroughAnotherUsersSymlink`.

## Attacked

The change was read, and its script passed with and without the trigger. A dozen commands were led through planted symlinks, on one cell and on two, which found RM6. Forwards still worked for others, also with the client of 0.5.0.
