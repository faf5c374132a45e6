# put, get and verify

## The problem

The only way in was the mount, at 73 files a second, and nothing read contents back: with one retained blob altered and another deleted, `fsck` found no problem.

## How a file gets its name

A blob's name holds its file's inode and version, so the file must exist before its contents can be stored. A kill can then come between any two writes.

| Order | What a kill leaves |
|---|---|
| Create under its own name, then set the contents | An empty file under the final name, for as long as the upload takes. |
| Create a partial file, set the contents, rename | Outside a vault, only a partial file. In one, a whole file that is locked under its partial name for the whole period. |
| The same, with a long session to keep it open | That is put off for an hour at most, and so is the locking of every file that was in hand. |
| Rename, then set the contents | The rename moves the version on, so `collect` may take the blob. |
| Set the contents and rename in one frame | Nothing between the two. |

Outside vaults `put` uses the second, and in them the last. The pair is no transaction: if the first write fails, the second still names an empty file, which `put` removes at once. So it never replaces a file.
At first the old file was removed before the pair, and a quota that refused the new contents then left neither. A replacement now takes the second order in a vault too:
a kill between its two writes can lock a spare copy (V1b), which is better than a loss. No order of today's writes survives a hold, which freezes a file as soon as it has contents (V1a).
One write that did both would close the rest of the gap, but needs a new rule in four variants.

Five `kill -9`s of a deposit of 10,000 files into a vault, with a settling time of 2 s, left 134 to 461 partial files each. None had contents or was locked, no empty file had a final name, and the next run left none.
A deposit during which the monitors' leader and the only gateway were killed ended without an error, and came back equal.

A second run compares digests, at 5,000 to 11,000 small files a second. Size and time alone would miss a file that changed and kept both, so that is the switch `--trust-times`. What it gains is the reading of the source, and was not timed.

## What a copy may replace

On a real cell, `put box1 /deeds` and then `put box2 /deeds` overwrote the first box's `README`, made `/deeds` private, and exited 0. `get /deeds home` did the same to a local folder.
`cp -r` and `rsync` would have made `/deeds/box2`.

| Option | |
|---|---|
| Nest, as `cp` does | The same command could not resume. |
| Refuse a target that exists | Nor could it. |
| A flag `--replace` | One more thing to learn, where `rsync` has a spelling already. |
| Replace only if the source ends with `/` or `/.` | Chosen. Resuming never needs to replace, since a file gets its name only when it is whole. |

A resumed run must still give the top directory its attributes. So it does, unless that has more entries than the original, or one of its files was refused.

The same trial found five more ways to exit 0 wrongly: names that only began like a partial file's were left out, a symlink or FIFO passed for a file in a manifest,
a file of `/proc` was deposited empty, the year 2300 became 1715, and moving a damaged file ended its alarm. Findings now hold the inode, which is read again before one is dropped.

## Small files

Each save asked the cell twice for its store, a gateway twice for its lineage, and the store for its marker. Saves at once now share each question, but only an asking that began after they asked. That was built before the first measurement, so its own gain is not known.

Two `fsync`s a blob were then 29% of the command's processor time. From 16 waiting blobs on, one `syncfs` serves them all, on ext4 and XFS only. For 10,000 files, alternately, on three cores that the cell shared:

| | Two `fsync`s each | Shared |
|---|---|---|
| Only while 16 are waiting | 6.8, 4.6, 4.8 s | 6.0, 5.1, 4.7 s |
| For a second after 16 were | 4.9, 4.5, 5.0 s | 4.0, 2.9, 3.8 s |

The first try failed because each shared sync empties the queue. A `syncfs` also writes out whatever else is dirty on that file system, which costs a cell on the same one something that was not measured.
Empty files, which need no blob, took 2.4 s, so on those cores the cell's three writes a file are most of what is left.

## Large files

`Put` read a file twice, once to hash it. It now hashes as the store reads, reads ahead of its writes, and starts the writeback as it goes. One file of 1 GiB went at 655 and 1,050 MiB/s in two runs where `dd conv=fsync` gave 679 and 2,154.
SHA-256 on one core is 0.6 s of that, and reading on the same goroutine most of the rest. A third stage might reach 1,500 MiB/s, and was not built.

## verify

It drops a blob from the kernel's cache before it reads, since rot is on the disk. 20,000 small files took 1.5, 1.5 and 1.6 s, where 16 `cat`s took 0.5 s. Opening the folders on the way as bare descriptors gave 1.5, 1.4 and 1.5 s,
with a tenth less processor time. The larger cause was that a short disk read keeps one of Go's three processors: 16 of them gave 0.9, 1.1 and 0.9 s.

Results could have been files in the archive, but they would show in `find` and need the very store that is in doubt. A local file would not reach `status` on another machine. So they are `trusted.` attributes of the root.
One holds 64 KiB, so a run with more bad files than fit stops moving its checkpoint, and a resumed run meets them again.
The metrics are the console's, because a gateway would have had to read the namespace on its own account.

`--resume` is not the default: somebody who has just damaged a file, and asks, expects all to be read.

## Measured speeds

These are two runs of 0.5.0 on a virtual machine of 32 AMD EPYC cores, which the command shared with a default cell (`ledgerline up`) and its folder store.
`put`, `get` and `dd` read files that had just been written. Before `verify` and `cat`, the store was dropped from the page cache.
That release neither synced each fetched file nor read each deposited one twice. Release 0.6.0 does both: on four cores of a busy machine, its `get` copies 2,800 to 4,300 small files a second, and that of 0.5.0 copies 8,300.

| | Input | Measured | The disk alone | Aim |
|---|---|---|---|---|
| `find`; `du`; `ls -R` | 1,030,000 files | 1.7, 1.7; 1.4, 1.5; 1.5, 1.6 s | | 5 s |
| `put` | 30,000 files of 1 to 9 KB | 6,100, 6,200 files/s | | At least 2,000, and at best 10,000 |
| `get` | the same | 16,500, 18,000 files/s | | The same |
| `verify` | the same | 43,000, 59,000 files/s | 16 `cat`s: 33,000, 52,000 | 80% of the disk |
| `put` | one file of 1 GiB | 720, 820 MiB/s | `dd conv=fsync`: 300 to 1,750 | The same |
| `get` | the same | 280, 1,010 MiB/s | The same | The same |
| `verify` | the same | 1,000, 1,050 MiB/s | `cat`: 2,130, 2,100 | The same |
| `put` | eight files of 256 MiB | 2,520, 1,800 MiB/s | Eight `dd`s: 1,460 to 3,620 | The same |
| `get` | the same | 1,650, 2,300 MiB/s | The same | The same |
| `verify` | the same | 2,370, 2,440 MiB/s | `cat`s: 2,930, 2,980 | The same |

**A single large file misses the aim**, at about half of this disk's usual rate. One file is hashed by one core, so only several at once can fill a fast disk.
With eight, `verify` meets the aim, and `put` and `get` are not shown to.
