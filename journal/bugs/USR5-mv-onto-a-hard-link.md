# USR5: `mv` onto another name of the same file reported a move

**Found by** independent testing of an archive's daily work on 1270936f.

**How it showed.** It exited 0, and the source stayed.

**Cause.** Such a rename succeeds and does nothing, as POSIX demands. `mv` compared inodes only for a symlink.

**Fix.** It refuses any source that is the same inode as its target, as GNU's does.

**Cost.** One more read for each source.

**Test.** `TestCommands`, in `testdata/commands/slips`.
