# One kernel inode for each version of an open file

## The problem

Linux has one size and one set of pages for an inode. When another mount rewrote an open file, any `stat` on this machine moved all of its descriptors to the newer size.
`sendfile` and `copy_file_range`, and so `cp`, then copied parts of two versions or stopped short, with no error. So did mappings and descriptors that may write (M31a).
Three readers beside one rewriter got a short copy within the first two rewrites.

## Options

| Option | Result |
|---|---|
| Read past the kernel's pages, with a copy for each descriptor ([M31](bugs/M31-a-reader-of-two-versions.md)) | It covers only `read`. 100,000 reads of one byte took 5.3, 6.7 and 8.8 s. |
| Give `ESTALE` to a reader whose file was rewritten | Not built. It refuses where a right answer exists. |
| A node for each version, each with its own draft | Not built. Two processes on one machine would not see each other's writes, and would conflict as two machines do. |
| One node with one draft and one table of locks, and a *view* for each kernel inode | Chosen. The same reads took 66, 84 and 71 ms, timed alternately on three cores. |

The second node ID of a held file ([M16](bugs/M16-a-held-file-that-read-forged.md)) is now just another view.

## Decisions within it

- **A version is fixed at the open, and not at the first read**, since `cp` takes the size first. Its blob is still fetched at the first read, so that opening a large file to lock it costs nothing.
  If `collect` took the blob between the two, the view moves on. The kernel's size cannot be raised safely while a page is being read, so only `read`, which asks again at the end, may go on.
- **A write or a lock moves every view.** POSIX demands it of a write, and under `flock(1)` any descriptor may be working for the holder. A reader with no lock then sees a change, as on a local disk.
- **A write through an older view is compared at once** with what the other mount changed. Before, a `stat` was enough to let it overwrite bytes that its program had never been shown.
- **A change waits until the other views' pages are dropped.** Two changes through two views could each hold a page that the other waits for, so only then is the wait cut to 20 ms.
- **Former ends belong to the view**, and a lock no longer forgets them. A write at one has its caller looked at in `/proc`, so an `RWF_APPEND` now lands at the end, and a `pwrite` where it was meant. Both used to give `ESTALE`.
  A caller that cannot be seen is refused, unless its own descriptor was locked or synced since. Refusing that too would break SQLite, whose next page often begins at a former end.

## A file that has shrunk

A trial made random locked writes and truncations through nine descriptors on three mounts, beside a reader on each that never rested. Within 200 steps of each of 8 runs, a read under the lock ended in zeros up to a former end.
Only a reply lowers the kernel's size, and Linux ignores that if a notification or another short read has overtaken it.

| Change | Result |
|---|---|
| Names lead to a new view once a file has shrunk, and short reads take turns with notifications (`shrink.go`). | Zeros in 2 of 8 runs of 500 steps. |
| A read-ahead that lies wholly beyond the end is refused once. | No zeros in 32 runs, and one `ESTALE`. |
| A read that comes 20 ms into a notification counts as younger. | Neither in 40 runs. |

The turns assume that a request or a reply passes between the kernel and the mount within 20 ms. The certain way is a `stat` of the descriptor by another process, which was not built:
it needs a fork for each such lock, and a descriptor that `/proc` shows.

## Wrong guesses

- A `NOTIFY_STORE` of no bytes should raise the size without touching a page. go-fuse sends none, so the last byte stays.
- We meant to drop the promise that a reader who starts again gets the newer version, since cached reads never reach the mount. But the kernel asks for the size before any read that passes the end, which is enough (`rewind.go`).

## Cost

At first `tail -f` no longer noticed that another machine had truncated its file. It looks at `fstat`, and a smaller size there is what cut the copies short.
`/proc` shows the older descriptors as deleted. Each kept version takes room in `$TMPDIR` until its last descriptor is closed.

## Tests

`view_test.go` and `kernel_test.go` in `internal/tools/mount`. Six of their tests fail without this.

## Attacked

`cp -a`, `rsync -a`, `tar` and `git rebase` on one real mount were compared through another, and held. A mount that was killed during a fetch ended, and so did its reader.

**`tail -f` broke**, as the author said. It never reads at the end, but polls `fstat`. A view now moves on once each of its readers has done that twice at the end, with no read between.
Once would not do, since copiers and glibc's `fseek` do so too. A `tail` beside an idle reader of the same version still waits for that one to close (`TestTailFollowsAnotherMountsTruncation`).

**The turns are gone.** Besides their 20 ms, by our reading of Linux a write's reply overtakes a read as a notification does, and took no turn. Fifty tries did not show that.
`statx` with `AT_STATX_DONT_SYNC` on `/proc/PID/fd/N` shows the kernel's size with no request. So a short read now waits until that size is seen to be right, while the mount asks itself for it.
A timer can cause only another try or a refusal. The trial above passed 30 runs of 500 steps.

| Step | Result |
|---|---|
| Wait until the size is at most the read's end | It hung in 3 series of 3. The file had grown a little meanwhile, and the question waited for the read's page. Now any change of the size starts the read again. |
| Ask from an ordinary thread | By its kernel stack, a mount that was killed just then would wait for itself for ever. |
| Ask from a child process | Not built. Each fork flushes every file that a test has open. |
| Ask from a thread with its own table of descriptors (`apart.go`) | Chosen. We guessed that `close_range` would copy none of those that it closes. It does, and those flushes hung the trial until they were ignored. |

As after any `stat` that lowers a size, Linux clears the tail of the last page a moment before it drops that page. A lock waits for that, and a read cannot.

Two cases stay open, both of callers that `/proc` hides. For such a reader only the reply can lower the size, so it is refused during a notification, and can still be overtaken (M35a).
The turns had also kept notifications away for 20 ms after its reply. Such an `RWF_APPEND` beside a lock of the same descriptor is the same request as SQLite's next page (M35b).

## Hidden callers (M35a, M35b)

Both needed something that only a user of the kernel's inode can do, and we had thought that only the caller's descriptor leads there. But the mount answers lookups, so it can give itself any view under a name that nobody else can use (`inode.go`).
The caller's entry in `/proc` is still tried first. It is checked against the node ID, takes no lock on the root, and works when the mount is detached. If neither way is open the call gets `ESTALE`. The reply that hoped not to be overtaken is gone.
By our reading of Linux, a lookup's reply that lowers the size would wait for the reader's page. So a notification is sent first, which has the kernel ignore that size.

For M35b we had taken the two requests to be the same, and they are. But the append holds the inode's lock from choosing its offset until its reply, and the lock can wait for that.

| To wait for the inode's lock | Result |
|---|---|
| Refuse the first write at a former end after a lock | It breaks SQLite for every hidden caller. |
| A notification that names the file as a parent | We recall that only some kernels lock it before they see that it is no directory. Not tried. |
| `removexattr` of a name that the mount answers at once | Chosen. It is made only if the descriptor writes, and has a former end below the size. |

`fsync` never had the bug, since the kernel holds the same lock for it. The former test played the kernel, with a write that came after the lock had returned, which can no longer be an append at a former end.
The new one holds a real `io_submit` in a page fault between its offset and its request. Without the wait it leaves `old miners `.
