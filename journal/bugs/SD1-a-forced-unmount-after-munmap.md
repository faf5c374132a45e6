# SD1: `umount -f` drops a finished mapping's writes

## Who found it

Independent testing of the fix of TK1.

## How it showed

With the unmount as the very next call after `munmap`, 12 of 20 files kept their zeros. That fix brought it.

## Cause

The abort drops Linux's release of the file, so the mount takes it for open, and saves no open file.

## Fix

None. To release a handle whose process has let go of the file would lock half a file whose writer has just died of the abort. TK1 was worse, so its fix stays.

## Test

The known script `SD1-a-forced-unmount-drops-a-finished-mapping`.

## The later fix

The abort wakes the mount before the unmount has left the directory, so an idle mount looked busy. It now waits half a second for that.
On a mount that is busy indeed, a closed file with mapped writes is saved unless `/proc` shows some process that maps it for writing or has a writer's descriptor. Asking only the opener was tried first, and misses a child that has inherited the mapping.
The same look keeps `umount -f -l` from saving a mapping that is still being written, which [TK1](TK1-a-forced-unmount.md) had left.

A writer that dies of the abort before that look has the pages saved that Linux had already handed over. Linux sends the same requests for `munmap` as for a death, and a writer that is killed a moment earlier leaves the same, as on a disk. A vault takes such a file for a part if the mount can see that its writer was killed.

Test: `TestAForcedUnmountSavesWhatWasUnmappedAndNothingThatIsMapped`, which replaces the script.

## Attacked

The writer that dies of the abort proved to be the usual case. A mount was paused for 1.6 s while a linker wrote, and `umount -f` gave that SIGBUS. Its first page replaced the saved file, and the mount exited 0, in 4 of 4 tries. 0.6.0 did so in 3 of 4. Without the pause the mount looked first, in 10 of 10.

From a handle's first mapped write on, the mount now watches its opener and the last process to have faulted a page in. The writes are not saved if either was killed, or is gone while the mount is busy, since a program may catch the signal and exit.
That costs two pidfds for such a handle. A writer that is neither of the two, or that the mount cannot see, still counts as finished once it is dead.

Test: `TestAForcedUnmountSavesNothingOfAMappingThatItKills`.

## Attacked again

A child inherited the mapping, and wrote to a page that its parent had faulted in. `umount -f` of a paused mount killed it, its page replaced the saved file, and the mount exited 0, where 0.6.0 kept the file and exited 1.
`umount -f -l` did the same, also to a writer outside the mount's PID namespace, and in 0.6.0 too.

The mount looked for signs of a death, and saved if it found none. After an unmount that it knows to be forced, it now saves only if it can see that nobody has died. The opener must be alive, and all that it has started since the open, and none may have waited for a child or ignore `SIGCHLD`.
That costs one more read of `/proc` for each open for both reading and writing.

An unmount is known to be forced if the mount stays on its directory, or if it is on a loop device and Linux has sent no `FUSE_DESTROY`. That was not used before, and shows `umount -f -l`.

| Option | Verdict |
|---|---|
| Save nothing after a forced unmount. | That is this bug as first reported. |
| Look for all mappers when a page comes. | A later fork is missed, and a mapper may have its memory locked until the page is taken. |
| Ask for the proof after every unmount. | The last exit after `umount -l` ends the connection and can drop the release, so a linker's finished output would be lost. |

Tests: `TestAForcedUnmountSavesNothingOfAWriterThatItHasNotWatched` and `TestAnOrdinaryUnmountSavesTheMappingOfAWriterThatHasExited`.

What remains is `umount -f -l` on a mount without a loop device, to which Linux sends the same as for an ordinary unmount. That still goes by the two watched processes, as the known test `TestALazyForcedUnmountWithoutADiskSavesNoPart` shows.
By the code, a writer also passes for finished if it catches `SIGBUS`, unmaps and lives on before the mount looks, or if it was sent the descriptor over a socket and another has faulted after it.

## Keeping both versions

The choice was never only between saving and dropping. Unless Linux has announced an ordinary unmount, the mount now copies a file's saved contents to `$TMPDIR` before it saves mapped writes that no close or release has followed. It syncs the copy and logs its name.
If the copy fails, it refuses the save and exits with an error. So neither version is lost. It costs a copy of each such file, and nothing while the mount runs.

| Option | Verdict |
|---|---|
| Refuse each doubtful save. | Without a loop device every unmount is doubtful, so a linker's finished output would be missing after an ordinary one. |
| Rely on the trash. | A cell need not keep one. |
| Put the copy beside the file. | The writer may have no right to, and a vault would lock it. |

Test: `TestADoubtfulSaveAtAnUnmountLosesNoSavedContents`.

## Why the rest has no fix

The file itself may still show the half-written pages. A writer that catches `SIGBUS` and unmaps sends the same requests, and shows the same in `/proc`, as one that has finished. So does an unseen writer at an unmount that Linux does not announce.
Any rule gives both the same answer, which is wrong for one. All that a mount can do is keep both versions and say so.

## The last fix

A review of the known issues saw that the two versions were kept the wrong way round: the confirmed one went to `$TMPDIR`, which a reboot may empty.
Now the file stays as it is, and the doubtful version goes to the user's state folder, synced. The mount no longer guesses who has died, so the count of heirs is gone.

| The unmount | Mapped writes that no release has followed |
|---|---|
| is announced by Linux | are saved. |
| is known to be forced, or is the mount's own while it is busy | go aside. |
| may be either | go aside, unless the file is outside a vault and has no saved byte. |

That costs a finished mapping its save if a forced or unannounced unmount follows before the release. The mount then exits with an error that names the copy. Before its own unmount it waits up to half a second for such releases.

Wrong guess: that it was enough not to release the handle. The release of a lock on another file saves what was mapped under it, so the draft is dropped once it is copied.

Tests: `TestAForcedUnmountSetsAsideWhatWasMapped`, `TestALazyForcedUnmountWithoutADiskSavesNoPart` and `TestAnUnannouncedUnmountFinishesWhatItCannotSpoil`.
