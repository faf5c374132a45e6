# Sowing a cluster from a seed

## The problem

The brief has 2 billion files, and the largest cell so far had 200 million. Two things in the lab stood in the way of a full run.
A fill goes through the API, so every file is a voted write. And a generator keeps 24 bytes a file, which is 48 GB, in
tables that it lays out at its start and saves between runs.

## What was built

[SOWING.md](../docs/developing/SOWING.md) is the manual. `internal/lab/sow` turns a plan into a cell's sorted records, and
`internal/lab/load/sown.go` checks answers against the same arithmetic. Both spell names with `internal/lab/naming`.

### How a plan reaches an executor

| Option | Verdict |
|---|---|
| Write a real backup, and import it | A seed of 122 bytes a file and its store of 85 would share one disk, and `import` checks 110,000 files a core-second. Not tried. |
| A seed file of a new format | The lab would need its own copy of what `import` does: the layout's marks, the leap, the folders, the refusal of used ones. A released executor would call the file damaged. Designed, and dropped before it was written. |
| **A backup of empty cells, with the plan as an attribute of the root** | Chosen. `import` does all of the above unchanged, for one machine or many. The backup of two cells has 1,207 bytes. |

The seam is one variable, `checkpoint.GrowSeed`, which only the build with faults replaces. A release links none of the code
(`TestImportsRunOneWay`), and starts empty from such a backup (`TestNoReleasedNodeIsSown`). The sown root holds the plan under another
name, for generators to read. With the same name, an import of a sown cluster's backup would have been sown again.

### A tree without a table

A fill draws each directory's size and parent, and keeps them: a row for about 160 files. Sowing needs a file's directory, and a
directory's parent, children and files, from the number alone. So 65,536 sizes are drawn and then repeat, directories are dealt to
volumes and depths in turn, and eight neighbours share a parent. That many sizes hold the ten million files of the usual workloads, so up to there nothing repeats.

Many small namespaces, of which a generator lays out one as before, would have been less code. But a run would then touch only
a few million files of the two billion, and they would fit in every cache.

### Remembering only what was written

Making a row whenever a file is looked at would not do, since each page of a listing looks at a hundred. So taking a file's lock
computes it into a slot of that lock, and releasing the lock keeps it only if it has changed. No operation of the generator had to change.

### Runs that follow each other

With no state file, a later run cannot know what an earlier one wrote. So a share serves once, and a run marks it with an attribute first.
The plan had been for a run to read the unused shares as well. That is not built: the generator would have to know that nobody takes one
meanwhile. So the files that a run draws from are those of its generators' shares, and fewer shares give a larger working set.

## Measurements

The namespace of `browse`, with 10 million files in 60,898 directories, and 4 GiB for each store. Each figure is one run, on four
cores of a machine whose load average was 45 to 95, so the speeds are low. One process computed the records and loaded them as `loadSeed` does.

| | Records alone | `lsm` | `btree` | `isam` | `pagelog` |
|---|---|---|---|---|---|
| Thousands of files a core-second | 1,545 | 814 | 625 | 587 | 572 |
| Disk, bytes a file | 122 | 82 | 83 | 88 | 92 |
| Peak memory, MB | 41 | 104 | 106 | 927 | 145 |
| With locators: thousands a core-second | 524 | 326 | 294 | 285 | 255 |
| With locators: disk, bytes a file | 228 | 193 | 195 | 197 | 200 |
| With locators: peak memory, MB | 43 | 125 | 150 | 1,141 | 150 |

- At 60 million files the records alone took 42 MB, and 1,630 thousand a core-second. At 30 million `isam` took 1,083 MB, and 670 thousand.
- A prototype had made 680 to 1,190 thousand, at a quieter time. The two were not run side by side.
- Two thirds of the time for records with locators goes to making the locator. That was left, since the full run has none.
- A whole cell of four executors on those four cores was ready 67 s after its start, and by then they had used 23 to 44 processor seconds each.
  That is more than the 12 to 18 above, and the rest was not traced. By the lower figure a cell of 167 million files takes 5 minutes, and by the higher 12.
- A generator began 27 ms after it had read the plan. For a billion files it allocates under 60 MiB, which a test holds it to.
- At 15,000 operations a second of `browse` on 500,000 files, the generator used 0.51 cores, against 0.40 after a fill. It computes what it used to fetch.
  Its error answers, from races with renames, were 1.2% against 0.8%.
- The workloads `browse`, `deposit`, `ingest`, `leases`, `rearrange` and `sweep` each passed with their faults, at a scale of 0.02 for 48 s.
- Two cells on three wardens, each run by `inject --backup`, passed `fsck`, `export` and `judge`. The second cell's root kept its
  first version, so its gateways found nothing to change in the sown vouchers.

No store of over 30 million files has been sown, and no generator has run at the rated load.

## Does the checker still catch a wrong answer?

All fifteen defects of `TestADefectIsCaught` are caught under sowing too. So is one altered digest, attribute or name among the
sown records, and one lost write when the sample of the read-back is next to empty. These use the reference model as the only store,
which is the case of every variant being wrong alike. On real processes, one file that the plan lacks fails the run.
