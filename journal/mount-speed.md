# The mount's speed

## The problem

With [cache leases](cache-leases.md) the mount still missed every aim: `tar x` and `rm -r` 8 times as fast as 95de1ea, and `ls -lR`, `find` and `git status` 30 times.
The kernel's own timeouts must stay 0, so it asks for a name and for attributes at each step of every path.

## Counts and floors

One trace, of 415 files in 26 directories, six deep on root's mount. The floor takes 2 ms for a write, 0.8 ms for a read or a question about the lineage,
1 ms for a blob with its two syncs, and 0.03 ms for a request of the kernel. A lease's grant is a write. Renewals were not counted, and grants are inferred from the listings.

| | The kernel's requests | Voted reads | Writes | Syncs in the store | Floor, s |
|---|---|---|---|---|---|
| `tar x` | 8,500 | 875, and 830 questions about the lineage | 1,764 | 1,660 | 6.0 |
| `rm -r` | 2,700 | 67 | 441 and 33 grants | | 1.1 |
| `ls -lR` | 16,700 | 75 | 37 grants | | 0.64 |
| `find` | 1,650 | 67 | 33 grants | | 0.17 |
| `git status` | 2,200 | 66 | 33 grants | | 0.18 |

So only `ls -lR`, at 1.5 s, was far above the floor of its calls. The others would need fewer calls.

## Answering in place

Root's mount started another reader for each request. Now the thread that has read a question answers it, if the last 16 requests came from one thread.
A timer starts another reader if that takes long. Afterwards the thread polls for 50 µs. These are stats a second of a cached path six deep, in turns on a busy machine:

| | On six cores | The caller and the mount on one core |
|---|---|---|
| Before | 716, 820, 723 | 3,293, 3,516, 3,196 |
| In place | 873, 886, 950 | 3,391, 4,235, 4,281 |
| In place, and polling | 2,735, 2,048, 1,915 | 3,825, 3,746, 3,783 |

The guess was that the handing over cost most. It was the waking of a thread on another core. Polling costs a tenth on one core, but no processor time overall:
the mount used 1.45, 1.30 and 1.05 s for `ls -lR` before, and 0.84, 0.69 and 0.54 s with both changes.
Several callers at once gain nothing. Nor do other users' mounts, whose requests the library reads.

## Leasing at the first miss

A walk missed once in each subdirectory, and only then took its lease. It now takes that at once if the parent has been listed from memory, which saves one of three calls for each.
By itself the gain is within a busy machine's noise: `find` took 0.24, 0.27, 0.46, 0.20 and 0.33 s without it, and 0.22, 0.27, 0.48, 0.23 and 0.19 s with it.
`git status` goes by its index before it lists anything, so it should gain nothing.

## Both together

`scripts/time-mount` on 32 cores that ran nothing else, in turns, in seconds. The release's runs met a limit of 110 s before they came to the last three rows.

| | 95de1ea | Before | After |
|---|---|---|---|
| `tar x` | 21.4, 21.2, 23.1 | 10.2, 7.3, 11.0 | 11.1, 7.6, 9.7 |
| `ls -lR` | 41.1, 36.7, 44.4 | 1.94, 1.30, 2.03 | 0.84, 0.59, 0.65 |
| `find` | 3.8, 3.7, 5.0 | 0.42, 0.31, 0.41 | 0.34, 0.21, 0.21 |
| `git status` | | 0.38, 0.30, 0.42 | 0.37, 0.28, 0.33 |
| `rm -r` | | 2.9, 1.4, 2.1 | 1.7, 1.5, 1.5 |
| 640 creates from 16 threads | | 1.24, 1.03, 1.50 | 1.23, 1.16, 1.07 |

Those rows were tried again on six cores of a machine whose load rose from 27 to 85 meanwhile. Only two turns ended:

| | 95de1ea | After |
|---|---|---|
| `tar x` | 20.3, 22.6 | 10.4, 29.5 |
| `find` | 5.3, 2.9 | 0.30, 0.80 |
| `git status` | 7.5, 7.4 | 1.1, 1.8 |
| `rm -r` | 7.9, 8.3 | 2.3, 6.5 |
| The creates | 7.9, 6.3 | 2.4, 5.5 |

That raised the fear that polling does harm under overload. At a load of over 80, `git status` took 0.58, 0.76, 0.42 and 0.47 s before the changes, and 0.56, 0.39, 0.46 and 0.43 s after.

## Not built

| Option | Estimated gain | Why not |
|---|---|---|
| Leasing a walk's next directories ahead of it | Half of `find` | A paused mount would delay writers in directories that it never read. |
| Sending the owner and the mode with the save | 30% of `tar x` | They are promised to be saved at once. |
| Leaving out a `chown` that changes no owner | 15% | It sets the ctime, and helps only with root's own archives. |
| Caching the store's assignment and the lineage | 16% | They guard saves against a change of store and a rollback, and no lease covers the lineage. |

Even all of these would leave `tar x` short of its aim.

## JuiceFS and pjdfstest

JuiceFS was not run: the version of its FUSE library that its latest release needs could not be downloaded. So both aims that name it are unchecked.

pjdfstest (85a8aea) passed on root's mount of 6bce66da, with a real cell: 8,798 tests in 238 files, by `prove -j4 -r`. fsx was not run with it.
