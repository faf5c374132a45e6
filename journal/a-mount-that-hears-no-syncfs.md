# A mount that hears no `syncfs`

## The problem

Linux tells only a `fuseblk` mount of `syncfs`, from 6.18 on, and only root can make one. On any other the call succeeded, and what was written to open files died with the mount ([M32a](bugs/M32a-a-syncfs-that-saved-nothing.md)).
The default had to become safe, and `ledgerline mount DIR` had to go on working for an ordinary user.

Such a mount gets the same requests with and without a `syncfs`. So it cannot both keep a write after one, and show the old contents after a crash without one.

## Options

Nothing was timed.

| Option | Result |
|---|---|
| Refuse a writable mount without a flag | It keeps every promise. But no ordinary user, and nobody before 6.18, has a working default, and the only way on is the unsafe one. |
| Save before each change returns | Chosen. It is what root's mount does while somebody keeps calling `sync`. |
| Keep drafts on the local disk, and save them at the next start | Other machines would read the old contents after the `syncfs`, and there may be no next start. Not built. |
| Fail the writeback of a hidden file, so that `syncfs` reports an error | Linux reports it once, so a second call succeeds. It also reports it to descriptors whose files were saved long ago. Not built. |
| Make `syncfs` wait at a hidden file's page that is dirty and locked, and hear of it by another's writeback | Tried with a toy server. The page was to be locked by a withheld read after a refused write. Linux 7.3 sent no such read, and `syncfs` returned in 0.4 ms. It would also have stopped a thread of the kernel. |

## What it costs

`--ignore-syncfs` avoids all of this, and brings the bug back.

- Other machines see files that are half written, and so does everybody after a crash.
- A file is stored whole, so n writes store about n/2 times its size, and the trash may keep those versions. A copy of 1 GiB would take 512 GiB of a store that others need. So a descriptor gets `EFBIG` after 1 GiB.
- Linux does not wait for a mapping's pages in such a `syncfs`. So read-write descriptors get `FOPEN_DIRECT_IO`, and a shared mapping of one gives `ENODEV`.
- In a vault each save is followed by `Abandon`, and the close saves once more. A mount that dies between the two leaves a part that settles. The save carries that flag too, which closes the gap under rules 7.
- The mount reads the length of a long call from `/proc`, and saves after its last part. It saves each part if it cannot see the caller. A call that Linux cuts short for a bad address is saved only by the next write or the close.

## Reversed (RL6)

That default was the wrong one. Debian 12 has Linux 6.1, so even root's mount saved at each write. `tar` failed at 4.5 MiB, Python's `copy2` at 11 MiB and `cp` at 46 MiB. One failed copy left 1 GiB in the trash, and a third copy of 20 MiB filled a volume's, so that another user's `touch` got `ENOSPC`.
It was not even safer: a crash replaced a good file with half of one.

| Option | Result |
|---|---|
| Append in linear time | It needs a new format of blobs and a voted write for each call. Half-written files still show, and mappings still fail. Not built. |
| Save when idle | `syncfs` still returns first, and each save leaves the whole file in the trash. Not built. |
| Save at `close` and `fsync` on every mount | Chosen. A copy of 200 MiB took 1.1 s and 200 MiB of the store. JuiceFS, gocryptfs and sshfs were tried, and their `syncfs` saves no open file either. |

The limit is Linux's, and the mount names it once as it starts. `-o sync` is Linux's own flag, with which it sends an `fsync` after each write, so nothing has to find the end of a long call. It sends none after `ftruncate` or `fallocate`, which the mount saves itself.
`writethrough.go`, of 223 lines, is in commit f0a342a9.

Tests: `TestAMountThatHearsNoSyncfsSavesAtCloseAndFsync`, `TestAMountSaysOnceThatItHearsNoSyncfs`, `TestASynchronousMountSavesEachChange`.
