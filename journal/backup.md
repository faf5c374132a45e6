# Backup

A backup must be one state of a cell, safe from a lying variant, and cheap for the cell, and a cell may hold
200 GB. All numbers here are from a shared, busy machine.

## Export: the resync's pieces, folded outside the cell

Walking the tree through the public API was ruled out on paper: a rename during the walk loses or doubles a
file. So was a snapshot in the stores, which would be new work for every variant, held for hours. Executors
already serve ranges at named checkpoints and each checkpoint's changes, so the gateway only had to be allowed to
ask, and to vote on the answers. It has two unary calls and no state, and so an export outlives its gateway.

The fold turned out to need no versions. If the changes run from the first range's checkpoint through the
last's, a key's last change is right whether its range was read before it or after. So changes simply win over
ranges, and one external sort does it. A scratch bbolt was not possible: `deptest` keeps every engine out of
`ledgerline`.

Gateways get no certificates, so they compare the changes' bytes among the variants and not against a digest.
That triples the changes' traffic, and needed no change in the monitor.

A checkpoint that is certified after the export began may have been cut before. To be sure of holding every
acknowledged write, the export first opens a session, and waits for a checkpoint whose counter has reached it.

**A wrong guess: fixed spans.** I first cut each table into equal spans of numbers. Directories made early held
most entries, so one lane was left to copy them at about 3 MB/s, while progress showed 98%: 132 MB took 16.6 s.
Now a lane hands the far part of its span to idle ones, and about 150 MB took 12.3, 13.4 and 14.2 s, with a limit
of 16 MiB/s. One enormous directory is still copied by one lane.

**The effect on the p99 could not be told from the machine's noise.** These are medians of each second's p99
for reads, with a million files or more:

| Load | Without an export | During one |
|---|---|---|
| `ingest`, 20,000 a second | 32 ms before | 27 ms |
| `browse`, 30,000 a second | 20, 26 and 34 ms, each just before | 14, 43 and 112 ms |

Through the second run the machine's load average rose to 56, from other work. No request was refused in
either. It should be measured again on a quiet machine.

## Import: a seed in each executor's folder

Sending the records through the monitor's log would have needed a new kind of round, in trusted code and on
the serving path. A seed needs 60 lines in the host and a second genesis. Hard links would save the nine copies,
but then one compromised executor could alter the others' seeds.

The imported cell starts at checkpoint 1,000,000 and not at 1. An empty store is then not even nearly current,
and the host has numbers to spare for an empty checkpoint after each batch, which is when a store must let go of
what it has loaded.

Importing 1.33 million inodes (153 MB) took 5.3 s, and the cell was ready 4 s after `up`. The first `up` had been
killed while it loaded. An export from such a restored cell had the same bytes in every record but the globals.

## Fsck: sorting, and no map of inodes

Each record becomes facts about an inode, which one external sort brings together. Counts cannot show a ring of
directories that is cut off from the root, and a map of parents would grow with the tree. So cycles are found by
pointer doubling, at one sort of the directories for each doubling of the depth.

| Command | Inodes | Time | Peak memory |
|---|---|---|---|
| `export` | 1.3 million | 13 s | 147 to 180 MB |
| `fsck` of the running cell, with fixed spans | 1.3 million | 21 s | 188 MB |
| `fsck` of a generated file | 10 million | 18 s | 146 MB |

## A test that proved less than it seemed to

The first test of a liar had every copy of a variant sign false ranges and checkpoints. It passed, but the
standbys caught those executors within half a second, and the export may never have asked one. A second test
falsifies only ranges, which nobody else asks for, and exports until a false one has been sent.
It fails if the gateway is made to believe one variant, as the test under load does if the changes are left out.
