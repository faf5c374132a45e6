# The mount and the store of contents

Times are from a shared machine with a load average near 100 on 32 cores, and a cell with one gateway
and no standbys. Each is one run. The counts of requests do not depend on the load.

## No tree in the mount

Inode numbers are never reused and any request can start at one, so the kernel's node IDs are the
cell's inode numbers, on go-fuse's raw interface. Its tree of nodes would have been a second namespace
to keep in step with other clients. It was not tried.

## What P3 costs

The cell never hears of a FIFO being opened, so a shared mount has the kernel check permissions too. With
no cache, that is a lookup and a read of attributes for each component of a path. On a tree of 167 files
(3.2 MB):

| | No cache | `--cache 1s` |
|---|---|---|
| `cp -a` in | 2,526 reads, 1,084 writes, 16.4 s | 370 reads, 1,083 writes, 5.5 s |
| `find -ls` | 721 reads, 3.1 s | 22 reads, 0.09 s |
| `diff -r` | 3,316 reads, 335 writes, 13.2 s | 23 reads, 334 writes, 1.0 s |

Reusing a lookup's attributes for the check that follows would halve the reads, but FUSE does not say
whether two requests belong to one system call, so it would break P3. The cache stays opt-in. (These were
taken before `open` began to drop cached attributes, which adds a read to each with a cache.) A 256 MiB
file took 1.8 s to write and 1.2 s to read.

## Naming blobs so that collection is safe

| Considered | Why not |
|---|---|
| By digest, with mark and sweep | A walk misses a directory that is renamed behind it, and cannot see an open file with no name. A writer can reuse a blob as it is swept. |
| The same, with a grace period | Safety would rest on clocks and on no writer pausing for long. |
| By inode and version, with a conditional write | Chosen. One `Stat` by number decides a blob for good. |

The price: equal files are stored twice, and a file that is changed while it is being stored is stored
again. None of the others was built.

In one drill, eight writers replaced files by rename, and `collect` ran in a loop, while an active
executor, the monitor's leader and the only gateway were killed in turn. Of 402 files written none met an
error or read back wrong, the slowest took 0.97 s, and a second mount then read all 152 survivors right.

## Sealing

Storing a draft before `chown` or `utimes`, as NFS does, would seal a file in the middle of `cp -a`. So
those go to the cell first and the contents last, carrying the mode and mtime that they would otherwise
reset. For the same reason a child's `close` of an inherited descriptor does not seal.

## Wrong guesses

- That `ESTALE` was enough when a file is destroyed between lookup and open. The kernel retries only
  once, and `posixtest`'s `OpenSymlinkRace` lost twice. Such an open now counts as having come first.
- That a cache of attributes leaves contents close-to-open. Random edits read through a second, caching
  mount differed at step 42, because the kernel kept the old size. `open` now drops the cached attributes,
  and appends use the real end.
- That an inode which the cell cannot find is gone. A client that connected before a second cell was
  added asks the first about every inode. The collector now passes over cells that it does not know.

Comparing 60 random sequences of 60 calls with a tmpfs found two differences, which remain and which the
test now avoids: a write to a FIFO leaves its mtime, and the specification clears setgid on a new file
more readily than Linux. pjdfstest and fsx themselves have not been run.
