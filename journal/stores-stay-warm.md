# Stores stay warm

**The problem.** In [one cell of 167 million files](full-size.md#one-cell-again), a seat read 45 MB/s from a store of 14 GB that fitted in its memory, and a new challenger 130.
A store was [read in order](cold-successors.md) only when it opened.

**How we knew.** `scripts/observe` now notes how much of each store the page cache holds. Nine executors ran on machines of 32 GB for 17 minutes, five with the old code and four with the change.
Those kernels run DAMON, which pages out up to 128 MiB a second of the regions that it has not seen used for ten minutes. It judges a region by sampling one page, so it also takes pages that are in use.
It did not treat machines alike: three of the five lost nothing.

| `leases` at 120,000 a second | Cached | Reads of the disk a second | MB/s |
|---|---|---|---|
| An `isam` seat, warmed once, on files that it had just used | 50% | 23 | 0 |
| The same seat, as a run began on other files | 62% | 10,500 | 44 |
| The same run a minute later, while a script read its store in order | 80%, and 98% after two passes | 390 | 122 |
| A `btree` seat, at those two times | 89%; 99% | 2,300; 380 | 10; 13 |
| Three standbys with the change, throughout | 98 to 100% | under 60 | 0 to 14 |

Part of that fall in reads would have come anyway, as the seats fetched the files in use.

**The change.** The store is read again every 45 s, which fetches what was lost and marks the rest as used. That took 2.4% of a seat's processor time, and about a tenth of a core on a standby.

- A later pass goes on only while memory is free. A store that does not fit is left to the kernel, since a scan would push out the pages that are in use.
- *Free* was an eighth of the machine in this run. A `pagelog` seat, with a store of 18 GB beside a process of 12, then stayed at 87 to 91% with 3 GB unused. With a thirty-second, the next run's stores all stayed at 96 to 100%, though they were a little smaller.
- A pass rests 1 ms after each piece for every executor of the machine, so nine on one machine cost no more than one.
- It lets go of a file that the store has deleted, whose space would otherwise stay taken.

**It hardly changed the typical wait,** and that was our wrong guess. The median read was 12 to 15 ms before and after, with few connections. A reply needs only two seats, and these disks answer quickly.
What it takes away is the spell after a change of seats or of files: the cold `isam` seat's planning was 88% busy, against 54% when it missed nothing.

**Weighed and left alone.**

- `POSIX_FADV_WILLNEED` in place of reading copies nothing. But it marks no page as used, so the reclaimer and the warming would take turns at the disk for good.
- Locking the store in memory needs a privilege that a confined executor must not have.
- **The bound of 128 reads in flight** was far from reached: the coldest seat made a tenth of the reads that it allows.
- **An executor's memory** stays at half of the machine's. Seats grew to 7 to 12 GB, which kept a tenth of the largest store out of the cache. That seat still made only 270 reads a second, so a tighter heap would buy little for its extra collections.
