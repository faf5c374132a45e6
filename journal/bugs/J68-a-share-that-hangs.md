# J68: a folder store on a share that hangs

This bug is open, and is known from the code alone. The mount's calls on a folder have no time limit, so they wait as long as the share does. Nothing is lost, and no answer is wrong.

A bucket's request can be cancelled, and shows its progress. A system call cannot be taken back, and an `fsync` shows none. So a limit would fail the save of a large file on a slow disk, and leave a thread behind for each call that it gives up.
None was built. A share that is mounted `soft` fails such calls itself, and the mount then gives `EIO`.
