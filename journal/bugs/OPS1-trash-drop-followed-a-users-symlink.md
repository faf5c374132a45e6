# OPS1: `trash drop` followed a user's symlink

## Who found it

Independent testing of the operator's tools on 1270936f.

## How it showed

A user removed `/eve/scratch/deeds`, and made `/eve/scratch` a symlink to `/`. The administrator dropped the path that `trash /eve` had listed. That dropped the trash of `/deeds`, and `collect` destroyed its contents. `undelete --replace` rolled another volume back in the same way.

## Cause

A lookup in the trash had the cell follow every live symlink, and merged its target with the removed directories of that name. A listing follows none, so one path meant two things.

## Fix

`archive.StatUnplanted` goes one name at a time, and is now the one check for locks, `chmod -r` and the commands that destroy. It follows a symlink only if root or the caller owns it, and nobody else can rename in a directory on its way: a user can move root's symlink too.
Where a removed directory had the name, the path means that directory. `trash drop` then follows not even root's symlink.

`rm`, `rmdir`, `mv`, `point`, `put` and `undelete --to` had the same mistake for uid 0, and use the same check. Other users keep a shell's behaviour there, since modes stop them and the trash undoes it.

What remains: a user can move a symlink of root's from her own directory into a sticky one. The root directory is taken to be sticky.

## Cost

One read for each name of the path. Root must give the real path where it passed a user's symlink.

## Test

`TestADropTakesOnlyWhatTheListingShowedUnderItsPath`, `TestNothingIsDroppedOrReplacedThroughASymlinkThatAUserChose` and `TestRootRemovesAndReplacesNothingThroughAUsersSymlink`.
