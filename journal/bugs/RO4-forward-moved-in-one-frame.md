# RO4: one frame moved a held volume's forward

Found by independent testing of the fixes for several cells.

## How it showed

An administrator's `Pipeline` frame made a symlink to the root, and renamed `/deeds` through it. The held `/deeds/will` was then `NOT_FOUND`.

## Cause

The check ran before the symlink existed, found nothing, and guarded only writes whose paths were plainly at the top. A source that was read as a directory was not bound either, and so could become a file that replaced a forward.

## Fix

If the path's last name is a forward's in the root, the write is bound to what the check read, wherever the path led. So is a directory that is renamed to such a name.

## Cost, and what remains

One more read for each such path of an administrator's gRPC program. In a session, a race for a deeper name that equals a forward's can now give `VERSION_MISMATCH` or `EXISTS` too. A user's frame of the same kind still makes a stray (H12): no guard binds the directory of a link's or a rename's target.

## Test

`TestAForwardIsKeptFromAPathThatLeadsToItOnlyAfterTheCheck`.
