# A file's times, and what a failed save leaves

## The problem

A write reaches the cell only with its save. Three faults followed from treating the two as one moment.

- `cp -p` set the mtime in the cell before the close. If that failed, the old bytes had the new mtime, and `rsync` and `cp -u` then skipped the file.
- The save gave the file new times. git notes those of its `fstat` before the close, so a rebase stopped on changes that were not there.
- A failed deposit's handle was closed like any other, so the vault locked the empty file for its whole period.

`TestTimesAreThoseOfALocalDisk` runs 27 sequences of calls on ext4 and on the mount, in a vault and outside. It reported 131 differences before the change, and none after.

## The mtime

The draft has it, and the save carries it. Setting the old mtime again after a failure was rejected, since a mount that is killed cannot.
A draft may be dropped before `cp` sets the times, so a given mtime is refused while a writer whose changes were dropped is open.
Mapped pages are collected before a `stat` and before a time is set. Otherwise the close would date them.

The mode, the owner and extended attributes are still saved at once. A local disk keeps them after a failed write too, and a `chmod 600` must not wait for somebody's log to be closed.

Writes are now dated by the machine's clock, which may be wrong. Each create and save shows the cell's time, and a clock that is over 2 s off is corrected (`clock.go`).
On a local cell, a `touch` just after another file's close was dated 5 to 43 ms later than that file's write, in 100 tries. One between the write and the close was dated 3 to 10 ms earlier, since the cell's time trails.

## The ctime

| Option | Result |
|---|---|
| Save at each `fstat`, as NFS does | Not built. `cp` calls it just after `O_TRUNC`, so the old contents would be lost before the new were safe, and each call would store the whole file. |
| Let the save carry a ctime | Not built. An incremental backup that ran elsewhere between the write and the save would miss the file for good. A vault's period also counts from the ctime. |
| The writer's machine goes on showing the ctime of the write | Chosen. Each machine dates the change by when it could first see it. |

The cost is that two machines show different ctimes. After a new mount, git reads such files once more, and finds them unchanged.
A vault stamps a file when a writer closes it, and the reply has no attributes. So that close is followed by one more read, and a file that the mount did not make costs one to learn whether it is in a vault.

## A failed deposit

| Option | Result |
|---|---|
| Remove the file | Not built. Its creation was confirmed, and tools that remove their own remains would fail to. |
| A flag on `Close` | It needs new rules, and so helps no cell before its switch. |
| Make a short session the file's last writer, and end it | Chosen. The cell then treats it as it does a dead mount's deposit. It costs three more writes, only after a failure. |

A write that fails for lack of room in `$TMPDIR` drops the deposit's draft, or else the close would save the first part and the vault would lock that.
A deposit of which some contents were confirmed still settles as it was last saved. Otherwise a depositor could keep any file unlocked by ending it with a write that fails.

## Tests

`times_test.go` and `failedsave_test.go` in `internal/tools/mount`.

## Attacked

On a real cell, `cp -p` of a read-only file over a vault's quota left it unlocked. Under rules 6 so does a deposit whose only save was its preallocation (`TestAVaultDoesNotLockTheRoomThatAFailedDepositReserved`).

`{ /bin/echo head; cat scan; } > vault/f` broke it. The first child's exit saved 5 bytes, `cat` got `ENOSPC`, and those 5 bytes were locked for ten years (M33).
The flag `Abandon` of `Close` cannot help, since it too spares only a file with no digest. The short session is still needed under rules 5, so the mount does not send the flag.
A cure needs a rule that lets confirmed contents stay unlocked, at the price named above.

## A part of a deposit (M33)

Only the last option was built. No speed was measured.

| Option | Result |
|---|---|
| `Close` with `Abandon` spares a file with contents too. | One line in each variant, but too late: a mount that dies or is cut off never closes. To send it early, on a second handle, stamps the file. A depositor who may not read her file then sees a new version with a hidden digest, and her draft conflicts with it. |
| Empty the file after a failure, and abandon it as before. | It needs no rule, but destroys bytes that an `fsync` confirmed. |
| The purge abandons every file that a dead session was writing. | A file that was saved whole would stay unlocked, and nobody would know. |
| `SetAttr` with `Abandon` and nothing to set, sent at the first change after a save. | Chosen. It stamps nothing, and is guarded by the version, so another writer's whole file is left alone. The next save takes it back. `Close` lost the flag, which nothing sent. |

The mount sends it before it answers the write, so a failed write, a failed save and a dead mount are one case. It costs one voted write each time that a writer in a vault saves and goes on. A plain copy sends none.
The price named above is paid: a depositor can leave her own file unlocked. She could already, by keeping it open or touching it, or could remove it.

**What no program can tell.** One writer saves "ab" as its whole file and dies. Another saves "ab", means to add "cd", and dies first, or its mount is cut off until the file has settled. The cell gets the same requests from both.
The first must be locked, so the second is too (`v/whole` in `TestADeadMountsDepositIsLockedUnlessItHadMoreToSave`).
