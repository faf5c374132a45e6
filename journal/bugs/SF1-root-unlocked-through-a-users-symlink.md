# SF1: root lifted holds and gave a volume away through a user's symlink

**Found by** independent testing of the fix of [OPS1](OPS1-trash-drop-followed-a-users-symlink.md).

**How it showed.** A user made `/eve/scratch` a symlink to `/deeds`. Root's `hold --lift -r`, `retain --mode none`, `chmod` and `chown` of that path acted on `/deeds`. She could then remove a file that had been held.

**Cause.** The check for such symlinks covered what places a lock, changes a tree or removes, and nothing else.

**Fix.** For uid 0 it also covers those commands, `xattr set`, `xattr rm`, `touch`, `quota set` and `trash limit`. A write of a file keeps to the inode that the check found, and looks again if another has taken the path.

**Cost.** One read for each name of the path. Root must give the real path where it passed a user's symlink.

**Test.** `TestRootUnlocksAndChangesNothingThroughAUsersSymlink` and `TestRootChangesAFileThatHasJustTakenItsPath`.
