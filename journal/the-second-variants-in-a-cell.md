# The second variants in a whole cell

**The problem.** Each variant passed its suite and was measured alone, by [the gate](../docs/developing/VARIANTS.md). The first whole cell on one machine of 32 cores then answered
33,000 to 41,000 operations a second of the stock workloads, where the first variants had held 120,000. The gate has a disk to itself and no standbys, so it had hidden what nine executors cost together.

## What was found, in order

Each row is three single runs of the stock workloads on 10 million files. The variants were being tuned all the while, so no row shows the gain of one change alone.

| Commit | Held, a second | What it showed | What was done |
|---|---|---|---|
| e265e13 | 33,000 to 41,000 | Half of the cores were idle, and each fill cost 3 to 5 healthy holders their seats. | [Reads through the page cache](reading-in-batches.md). |
| e033722 | 22,000 to 107,000 | Executors took up to 20 cores. Admission held the cell to a third of its pace. | The variants were tuned, and [admission written anew](waiting-for-the-slowest.md). |
| 18d9e01 | 77,000 to 108,000 | No false ejection, but refusals in spells of 10 s after any stall. | A shortfall must earn its length, and shedding ends once the seats are idle. |
| The same, traced | | The journal took at most 48 KB of rounds to a sync, so a slow sync limited the rate. This was found by reading. | One sync takes all that waits. |
| Those changes | 120,000, with refusals in one run | Under `ingest` the disk had written 560 MB/s, and the logs' syncs were busy 77% of the time. | Each store writes less, and in small pieces: 13 to 30 MB/s a copy, where three had written 33 to 55. |
| 9f98197 | 120,000, with none | `ingest` had worst windows of 175, 219 and 60 ms. The host took 215, 402 and 83 s of processor time from those runs. | |

[The earlier benchmarks](earlier-benchmarks.md) compares the result with commit 1d15d76.

## Wrong guesses

- **That the serial stage was the figure to watch.** Most of a seat's time went to planning, and to its store.
- **That direct reads alone explained the first result.** With the page cache, `ingest` fell to 22,000. Admission was the larger cause there.
- **That compressing the kept checkpoints would spare the disk.** Nine copies write about 130 MB/s of them, but S2 saved only 20%, so it was not built.

## What remains

The cell takes 19 to 21 cores of the stock workloads where it took 15.5 to 17, and has little slack when its machine is slowed. On seven separate machines a seat takes about 2 cores and a standby 0.3.
