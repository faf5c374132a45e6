# Contents by ranges

## The problem

A mount fetched each file whole into `$TMPDIR` before its first byte, and wrote each there before it stored it. So a file had to fit the client's disk, and `head` of 1 GiB took 1.3 to 3.4 s.
The aims were the first bytes of 10 GiB in 100 ms with every byte checked, and copying that in and out with a `$TMPDIR` of 256 MiB, near the rate of the disk or of SHA-256.

## Reading

| Option | Verdict |
|---|---|
| One object for each piece | The digest would name no object, `rsync` and `sha256sum` of a store would be useless, and `collect` would have 10,000 times the names. Not built. |
| A tree hash as the digest | Manifests and BagIt need the plain SHA-256, and it would change the rules. Not built. |
| Hand out bytes, and check at the end | A reader may never get there. Not built. |
| A list of piece hashes beside the blob, with its root in the locator | Chosen. No rule changes. |

The list is flat. For 10 GiB it is 320 KiB, and for the largest file, 1 TiB, 32 MiB. A second level would save only that. Pieces are kept in memory and not in `$TMPDIR`, so there is no second store to bound.

Three things were not in the plan:

- **The root covers the size and the digest.** Any owner can set a size alone, which keeps the locator.
- **Roots wait for rules 6.** Release 0.4.0 refuses a locator that it cannot parse, so its mounts would have given `EIO` during a rolling upgrade. Its gateways also take a root from anybody.
  At first a root that was planted before the upgrade was believed (M41), so a mount could return bytes that the digest contradicted. A root now covers a salt that is drawn after the switch, which costs one more read for each large file that is opened.
  Disbelieving roots by their age fails: the version in a locator is the user's to choose, and a `chmod` raises the file's own. Drawing the salt at the first large save was rejected, since a save would then write to the root beside `store set`.
- **The name says `.large`.** Notes and marks hold names and not locators, and without that sign `collect` would send a second `DELETE` for every small blob.

Hashes that are lost cost only speed: the reader fetches the whole file, and `verify` makes them again.

## Writing

A draft begins in a scratch file, and moves to a stream at 8 MiB if it has only been appended to. So small files take the same steps as before. A save links the staged blob, or copies it inside the bucket, to a name with the present version.
Streaming straight to the final name was rejected: `cp -p` raises the version before it closes, which would make that blob dead while it was the only copy.

- The plan spared a stream while its session lived. But a mount keeps its drafts when it loses its session, and no read tells whether another's session lives.
  So a stream is spared until its file is gone, or has been given other contents and the stream is a week old.
- The plan had every read and every write after `fsync` fall back to a scratch copy. Then a file manager that looked at a copy in progress would end it with `ENOSPC`.
  In a folder a stream is now read where it lies. And any append that finds no room begins a new stream from what there is, which also lets `>>` work on a file that does not fit.
- Only those who may give a root stream. Others could not read the file back without room for it, and their keys may not delete what was staged.

## Figures

All are from 4 cores of a busy virtual machine, shared by the cell, the mount and the client. There `openssl` hashes 1 GiB in 0.9 s, and `dd` writes and syncs it in 0.6 to 1.5 s.
Old (1fac8dbd) and new ran alternately. The new had a `$TMPDIR` of 256 MiB. In the folder, blobs were dropped from the page cache before each read.

| 1 GiB, in seconds | Folder, old | Folder, new | MinIO on loopback, old | MinIO, new |
|---|---|---|---|---|
| `cp` in | 3.3, 3.5, 3.1 | 1.8, 2.9, 2.9 | 7.9, 7.3, 7.1 | 3.3, 3.6, 3.3 |
| `head -c 100` | 3.4, 1.3, 1.5 | 0.020, 0.098, 0.016 | 2.3, 2.3, 2.1 | 0.021, 0.016, 0.019 |
| `cat` | 2.4, 1.5, 1.8 | 1.0, 0.9, 1.2 | 2.6, 2.7, 2.4 | 1.6, 1.5, 1.3 |
| `put` | 0.95, 0.95, 0.94 | 1.09, 1.64, 1.12 | | |
| Opening, and 1,000 random reads of 4 KiB | 1.1, 1.3, 1.3 | 1.2, 1.2, 1.6 | | |

10 GiB was run once, in the folder and before the last change in the next table. It went in in 26.7 s, and came out in 19.0 s with the right SHA-256. Its first bytes took 22, 15, 17 and 16 ms, and the mount had at most 130 MB.
JuiceFS was not run.

| Each change by itself, for 1 GiB | Before | After |
|---|---|---|
| Streaming, `cp` | 4.7, 5.3, 4.6 | 3.1, 2.4, 2.7 |
| Dropping the kernel's pages behind a writer, the next `head` | 0.27, 0.32, 0.24 | 0.011, 0.020, 0.013 |
| Parts of 8 MiB and not 2, `dd bs=1M` | 3.0, 2.4, 3.4 | 2.2, 1.8, 2.1 |
| Writes of 1 MiB and not 128 KiB, which an empty file's `st_blksize` now suggests to `cp` | 3.7, 3.7, 2.8 | 2.2, 1.8, 2.1 |
| A goroutine for each piece, in place of a fork and join for each block, `put` | 1.55, 1.62, 1.70 | 1.09, 1.64, 1.12 |

The last did not help `cp`, which had taken 1.6, 1.6 and 2.6 s before it.

## What is worse, or missed

- Copying in reaches a third to a half of SHA-256's rate. A mount that throws the bytes away takes 1.1 to 1.3 s for writes of 1 MiB, and 2.3 to 2.9 s for 128 KiB. So FUSE's round trips are the limit here, of which Linux makes two for each write.
- A random read that misses costs a whole piece, over 1 ms. The old way paid once, so it wins after about 1,000 such reads for each GiB.
- Linux drops a file's pages at each open, which takes 0.2 s for each GiB that it has. The mount now begins that at the last close, but an open just after reading all of 10 GiB still took 1.9 s.
  Keeping the pages of an unchanged file would cure it, and touches the code that has had most of the mount's bugs.
- One `head` just after a `cp` of 1 GiB took 450 ms. The cause was not found.
- MinIO did not list the unfinished uploads of a mount that was killed, so `collect` left them.

## Wrong guesses

The slow first `head` was taken for a cold disk, and then for the cell's sync, before it proved to be Linux's own pages. The slow `cp` was blamed on too few parts in flight, on parallel writes to one inode, on the
garbage collector and on the disk. Twelve parts, a lock, `GOGC=1000` and writing nothing each gained nothing beyond the noise.

The first `undelete` hashed a blob again if its piece hashes were lost, and kept the result even if the blob had proved damaged. The new root then vouched for wrong bytes. No test showed that; reading the code again did.

## Checks

The mount's older tests were also run with pieces of 5,000 bytes and a threshold of 2, so that nearly every file streamed. Four failed for their own set-up: two take a locator for a path, one expects `ENOSPC`, and one could not open
the store as its user. `fsx` found nothing in 12,000 operations there, nor in 5,000 on files of up to 18 MB with the real sizes, beside `collect`. It seldom appends, so a random
writer that mostly does was compared with a model through a second mount, in a folder and on MinIO.
