# Volumes: one tree over several cells

## Why not one hashed namespace

Hashing directories over the cells would balance load and size by itself, and no directory tree could outgrow
a cell. It was rejected by argument, and never built or measured.

- A path's components would lie in different cells. A lookup is one voted read today. It would become up to
  one for each component (the workloads' paths are 3 to 8 deep), or need a cache of directories that is kept
  coherent across cells, which P3 forbids to be stale.
- `mkdir`, `rmdir`, `link` and most renames would need a transaction between cells, and a directory's rename a
  check for cycles across all of them. Prepared transactions, locks and their time-outs would be abstract state:
  more specification, written once more in every variant, and more timers to decide.
- Nearly every path would cross any given cell, so one cell's outage would be everybody's.

Volumes need no change to the specification or to any variant. Their price is `EXDEV` between cells, and that a
volume cannot outgrow its cell or move.

## Where the map lives

The design had a map in the first cell, with a copy in the gateways. Two ways of building that were worked
through on paper before the third was written.

1. **An entry in the first cell names a cell and an inode**, and requests start at that inode. Inode numbers are
   never reused, so a stale entry cannot reach another volume. But it gives `NOT_FOUND`, like a missing file, and
   a removed directory that is still open goes on answering. Nor could a volume be renamed.
2. **The entry is a reservation**, made before the volume and removed after it. A client that dies in between
   leaves one behind, and the sticky root lets no other user clear it.
3. **Forwards.** The map says where a *name* may be made, whether or not it exists, so removing a volume does not
   touch it. It changes only when a free name is given another home, by a `Symlink` in the old home, which fails
   if the name is taken. That one write both checks and moves, and it stays behind to stop stale clients. The
   link leads through itself, so even a client that knows nothing of cells gets `LOOP` and not `NOT_FOUND`.

A name that returns to a former home meets its own old forward. Numbering the forwards does not settle which of
two counts: a client that comes from the first cell can take a short way, and miss the highest number. So the
new forward names the inode of the one that it makes obsolete, and is guarded by the version of its own cell's
root, which proves that the name stayed put while that inode was read.

Gateways keep no copy. A cell's own root already says, by vote, which volumes it has, so a client that cannot
reach the first cell asks the others. That also survives a restart of the gateways during the outage, and adds
nothing to the trusted code. Gateways only list the cells. A client makes no forward until every serving gateway
of that cell lists its target, because a client that knows of one cell would take a forward for a file.

One race could not be closed. A `Rename` cannot guard its target, which may have become a forward, and a file
would replace it. So only a directory, which fails on a symlink, may replace a top-level entry.

"Emptiest" counts volumes, which is each root's link count. No read tells how many files a cell holds.
That sent volumes to cells whose disks were full. Wardens now report their disks' room, and the count decides only among the cells within a quarter of the most.
The most room alone would send a whole run of new volumes to one cell, since each takes its room only later, and would choose by noise among cells that share a disk.

## What it costs

Pipelined `Stat`s through a real gateway to the reference model, all in one process on two cores of a shared and
very busy machine; three runs each, so the times are rough.

| | µs a request | Allocations |
|---|---|---|
| One cell, before volumes | 4.9 to 6.2 | 11 |
| One cell | 5.6 to 6.1 | 11 |
| Three cells | 5.5 to 6.9 | 13 |
| One cell, `NOT_FOUND` | 4.8 to 5.6 | 9 |
| Three cells, `NOT_FOUND` | 17.3 to 18.1 | 35 |

The last is a second round trip. A cell cannot say that it lost the way at a symlink to another cell, so the client
reads the parent to find out. In `browse` that is about 4% of requests, which is enough to set the p99 of reads.
An error code of its own for a miss after an absolute symlink, or after `..` at the root, would save it, at the
price of a change to every variant.

## What went wrong

The first run of the lab over three cells reported that fencing tokens fell. The checker compared the numbers of
leases in one cell with those of sessions in another, and read a session's ID before it had one. It now stays in
the first cell, with its rules unchanged.

## A single volume's ceiling

A volume lives in one cell, so it has that cell's ceiling: about 130,000 operations a second at a p99 of 20 ms, and about 255,000
at saturation, with its state in the page cache. Its size is bounded by one executor's disk; 120 million files is the most that has
been run in one. See [the benchmarks](earlier-benchmarks.md).
