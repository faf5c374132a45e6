# The mount on the second specification

Counts are from a real cell, by `status --json`, for 200 small files each. They do not depend on the load, which was high.

| Writes for each file | Outside a vault | In one |
|---|---|---|
| `echo hi >new`, or `cp -r` | 2, where it was 4 | 3 |
| `rsync -a` | 8 | 11 |
| `echo hi >old` | 4, since the shell closes the emptied file once before it writes | |
| `cat` | 2 | |

## Saving and closing in one write

The specification joins SetContent with Close, but FUSE does not fit that. A save must happen in the *flush*, which every `close` waits
for. Only the *release* says that the descriptor was the last, and nothing waits for that.

| Considered | Why not |
|---|---|
| Save in the release | `close` would return before the save, and could report no failure. |
| Look in `/proc` for other descriptors | It misses other processes and mappings. |
| Close in the flush, and open again at the next use | A file that is open could be destroyed, or shut away, for as long as it is idle. |
| Close in the flush, and open again unless a release follows within 100 ms | Chosen. |

The last leaves a pause without a handle, so it is taken only where the file can surely be opened again: once for each descriptor that
made its file, under no lock, and with no default retention. Calls on the same mount that could destroy or hide the file end every pause first.
Another client's removal can still fall in one. The mount then holds all of the contents, and carries on as for any file that has no name.

It is never taken in a vault, where a mount that was stopped in the pause would let half a file settle. Open does not say whether a file is in one,
which is why files that exist already are not closed early either.

## Places

Each request by number carries the thread's last lookup as its hint. That replaced trying a name first, guarding it, and following renames
in every open handle, all of which existed because a number led to only some links. A save goes by its handle. If that link has been renamed,
the feed above the new name hears a little later, as the other links do.

## Vaults

Two ways of only looking at a file would have kept it from settling for ever, since closing a write handle stamps it.

- `access(W_OK)` opened the file for writing. It now sends a SetXattr that demands the attribute both to exist and not to, which makes the same checks and cannot succeed.
- The maker of a file gets a write handle when it opens it again, so that it can check a deposit before renaming it. That now happens only once.

Debian's `rsync` and `rclone` 1.60, and Python's `copy2`, are tests. By hand, `rclone` 1.76.1 with four streams read 1.5 GiB back for 6 s, in a vault that settles in 1 s, and
then renamed it. `rsync` and `rclone` each put 415 files in a vault that settles in 2 s, with no error or litter, while two seats, two leaders and a gateway were killed.

**With several cells a vault's top-level name could be forged**, because the forward that leads to its cell is an ordinary symlink in another, which its owner
could replace by a directory. Retaining that forward is not enough, since a client that cannot reach the first cell believes an entry in any other. So `vault create`
puts a retained forward in every other cell. A cell that is added later lacks them until an operator runs `vault reserve`.

## POSIX

pjdfstest and fsx were not run on this version. The comparison with a tmpfs now also checks which calls change an mtime or a ctime. In 12,000 calls it found one
difference, which POSIX allows and pjdfstest does not count: a `chown` that names no owner and no group leaves the ctime.
