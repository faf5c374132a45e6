# Rebuilding a store while the cell writes

**The problem.** 2 billion files in 30 minutes is 1.1 million a second, from sources of which one may lie, while
100,000 records a second change.

**Who names the ranges.** Ordering each range through the monitor, like an audit, would have had nine executors digest
what one needs, and put more code in the trusted part. So the newcomer asks two peers of different variants directly,
one for the records and one for the digest, at a checkpoint two ahead. The monitor hears only of signed statements that
contradict each other.

**Spreading the work.** A range's end is known only when it arrives, so one cursor copies one range every three
checkpoints. Fixed lanes by inode number fail too: directories are made first, so nearly all entries lie in the first
few per cent of the numbers. Lanes therefore split themselves, guessing the density of keys from the range just
received.

| One 8-core machine for each executor, about 110 million files | Time | Files a second |
|---|---|---|
| bbolt, six ranges of 6 MiB a checkpoint, the cell mostly idle | 107 s | 1.03 million |
| bbolt, eight ranges, under `ingest` at 120,000 a second | 93 s | 1.2 million |
| Pebble, the same | 97 s | 1.2 million |
| SQLite, the same | 110 s | 1.1 million |

Files are counted as half the records copied, which include a few per cent of extended attributes. One run each.

**One huge directory.** Under the second specification nearly all of a state is entries, keyed by directory and name.
Splitting by number left one directory to one lane, and so to one range in three checkpoints. A lane inside a directory now
splits by name (`ruler.go`). Reading names in base 256 would aim nearly every guess at bytes that no name has, so it reads
them in the base of the bytes that vary in the last range. In the keepers' test, 100 ranges of counted, unpadded, hashed or
255-byte names take 37 to 40 checkpoints. This has not been measured on real machines, and the table above is of the first specification.

**What went wrong.**

- A wiped executor is *whole*, at checkpoint 0, for a moment. The audit enrolled it, it resynced from a later
  checkpoint, and it was condemned again for its silence, for ever.
- A forged range was rejected but its signer never judged: one against one proves nothing, and the forger was then
  shunned. It is now asked again beside two other variants.
- Actives served two ranges a checkpoint, to spare them. With six copies rebuilding at once the third seat stayed empty
  for 42 s of simulated time (seed 634). They now serve at full speed while a seat is empty: 12 s.

## A window for each source

**The problem.** With 150 million files a resync did 236,000 a second. It fell to two ranges a checkpoint whenever rounds waited 22 ms, which was nearly always.
In an idle cell it asked for more than its 60 MB/s link carried, and its sources broke their links 95 times.

**The roofline.** A file is two records and 121 bytes, so the aim is 133 MB/s, or 910 ns a file in each stage. The stages already run side by side.
These are wall times in a cell of 3 million files whose six executors shared four cores. Its stores fitted in the page cache.

| Stage | ns a file |
|---|---|
| A source's `Scan` | `isam` 190, `btree` 210 to 380, `lsm` 230 to 490, `pagelog` 340 |
| Its hash, on the same worker | 80 |
| The wire, by calculation | 970 at 1 Gbit/s, so the aim needs a faster one |
| The receiver's `Load` | `isam` 250, `btree` 470, `lsm` 490, `pagelog` 830 |

So the guess that the host needed more workers was wrong, and none was added. It asked for too little, or for too much.

**The design** (`window.go`). No message changes, and a range is believed by the same rules, so old and new releases mix.

- Each source has a window of the bytes that it has been asked for and has not delivered. A range that was given up still counts, since it is sent all the same.
  The window is at most 42 MiB, which with checkpoints fits a link's queue. It grows while records arrive within 0.5 s of the source's reaching the checkpoint,
  and ranges are a quarter of it. One window for all was not built, since a liar that dawdles would shrink it.
- The receiver counts what it has booked with each source. A refusal puts a range in doubt, and then every copy scans it.
- It asks for nine ranges a checkpoint, and halves that, down to two, while work waits at the leader. A seat serves eight, but two if work waits or it trails.
- Lanes are as long as what is left allows.

**Each step**, in that cell with no load. The rate is that between 20% and 80%. Ranges of 0.5 MiB make this state take as many as 36 million files would.

| | Whole resync | Rate | With ranges of 0.5 MiB |
|---|---|---|---|
| Before, two runs | 8.9 s | about 60 MB/s | |
| Windows and booking, eight runs | 5.6 to 7.2 s | about 85 to 105 | |
| Short lanes split into single ranges (676da277), eight runs. Ranges were half empty. Removed. | 5.9 to 6.9 s | 83 to 110 | 30.6 s |
| That, with no turns at a checkpoint for those who copy, four runs. No clear gain, so not kept. | 5.4 to 6.7 s | 95 to 110 | |
| Lanes sized by what is left, four runs | 5.7 to 6.4 s | 106 to 117 | 24.4 s |

That is 0.9 million files a second in the middle, and 0.5 million over all, since half of so short a resync is its start and its end. With small ranges it held 8.5 full
ones a checkpoint. At 6 MiB that would be 1.7 million files a second if the stores kept up, which is an extrapolation.

**Under `ingest`** at 6,000 a second, which with the resync filled the four cores, alternately. In the third pair an active was killed during the resync. No answer was wrong or refused.

| | Before | After |
|---|---|---|
| Time | 8.7, 9.2, 11.4 s | 7.4, 7.4, 7.6 s |
| Worst window of writes | 64, 59, 103 ms | 58, 60, 124 ms |

**On a wire of 15 MB/s**, one run each. Before, 38 links broke, and 245 MB of 400 had come after 70 s. Now none broke, and it took 41 s, at 12 MB/s in the middle.
The first windows used only 57% of a slow wire in the unit test: each was spent on one checkpoint, and the wire idled until the next was due. Spread over several, they use 88% or more.

**At size** it copied 1.5 million files a second ([the stand-in](the-stand-in.md)). It also mends the simulator's evasion seed 253 on 50519018, where two rebuilds in a row took 55 s at the old pace of two ranges.

**An attack on paper** came after that run, and found four things. The first two have not been reproduced, and their cures have no test of their own. The others were reproduced in unit tests, and not on real processes.

| Finding | |
|---|---|
| Many ranges in doubt at once could be refused by the one honest witness, so that a rotten copy and a liar were believed. | At most two are asked for at a checkpoint. |
| Attempts that were never sent let a suspect off. | They no longer count. |
| A liar can queue 16 scans on a seat, where it could 4, until the seat shows a backlog. | It was worse: it got 16 more as soon as those were done, since a range at the present checkpoint is never booked. While checkpoints pass, a seat now scans no more for one variant at each than a resync may book, which is eight. |
| With three variants as sources, a liar that claims to lag slows a resync to a quarter, which is the old pace under load. | Second copies of the other two variants now stand in for it, if that corroborates the range as well. |

With the claim, the model's resync fell from 201 MB/s to 50. It now does 190 and 201 in two layouts. The price is a fourth scan of such a range if the newcomer's variant is not one of the two.
**L17 is what remains.** With one other copy of the newcomer's variant and two of a second, it still falls to 50. The one that lags may be honest, and the only witness against a rotten copy and a liar, so we did not go on without it.
To ask it for eight ranges regardless would bury an honest store that is behind.

## Progress in bytes

Progress went by the numbers in the keys, and said 10% with four fifths copied. No store knows its size in records, and its folder's size depends on the variant
and its garbage. But the accounts count every entry, and are in the first range. So what is left is the missing entries and backlinks, at the mean size of those copied.
In the 41 s run it said 36 s left at 13 s, 19 at 22 s, and 10 at 31 s. Large attributes and events have no such count, so it runs ahead where those are much of the state.
