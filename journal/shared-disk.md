# Sharing one disk

**The problem.** Once the processors had slack, the worst windows on one machine were the 20 s after a fill, and a resync. In those seconds
all three monitors' syncs and the seats' stalled together, for 20 to 60 ms.

A trace of the block device under `ingest` (14 s, an otherwise nearly idle machine) showed that it works on one request at a time:

| Request | Count | Median, ms | Longest, ms |
|---|---|---|---|
| A log's write, under 128 KiB | 46,388 | 0.13 | 36 |
| A flush | 40,297 | 0.07 | 46 |
| A write of 1 to 8 MiB | 1,702 | 1.5 | 40 |
| A discard of 1 to 8 MiB | 400 | 1.4 | 20 |
| A discard of more | 15 | 3.2 | 46 |

Each of the five waits over 15 ms began with discards of 12 to 25 MiB. So *freeing* a megabyte costs about as much as writing it, and a
file is freed all at once.

**What was done.** Everything that frees blocks does so a megabyte at a time: the logs, the warden's wipe, and each variant in its own way.
The warden hurries only if the disk lacks room for the resync that follows. And a resync asks for fewer ranges while the leader says that
rounds wait longer than 16 ms, down to a quarter of its speed.

**Wrong guesses.**

- We had blamed the engines' merges alone. But the logs, which reuse their files so as to spare the file system, kept at most eight spares. After a
  fill, every one with a surplus deleted it at once, and a monitor does that on the very worker that commits rounds.
- The first cure removed one whole spare in every eight trims. That left 16 MiB at a stroke, which is the size that the trace then found. It also let a log
  that was reopened at every step grow to 470 files, which a test caught: the first trim of a life still takes all the surplus.
- One step every 100 ms had looked enough for a journal. But nothing is trimmed while a variant rebuilds its only copy, and a simulated seat
  (seed 2404) gathered 81 files in 27 s, which at that pace take two minutes to go. The steps are as small as before, but every eight surplus
  files now add that pace once more, up to a step in 10 ms. What this costs on a real disk has not been measured.
- The warden's steps of 8 MiB had looked gentle beside a gigabyte. At one every 30 ms they took a quarter of the disk's time.

A disk of their own would spare the monitors all this: each node's folder may be a mount point.
