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
