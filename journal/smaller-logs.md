# Smaller logs

**The problem.** On `ingest` the three kinds of log took 2,159 of the 4,141 bytes that a cell wrote for an operation: Raft's 435, the journals 596, and nine copies of the kept checkpoints 1,128.

**The options**, on the logs of a real cell, on a busy machine. Each figure is the size that is left, and the speed in MB/s.

| | Raft: `ingest` | `sweep` | Journal: `ingest` | `sweep` | Checkpoints: `ingest` | `sweep` |
|---|---|---|---|---|---|---|
| S2 | 0.53; 896 | 0.78; 470 | 0.56; 770 | 0.77; 777 | 0.75; 423 | 0.79; 569 |
| S2, better | 0.51; 422 | 0.75; 160 | 0.52; 357 | 0.71; 333 | 0.69; 151 | 0.76; 209 |
| zstd, fastest | 0.46; 225 | 0.62; 138 | 0.49; 175 | 0.62; 216 | 0.68; 204 | 0.69; 132 |
| Keys without their shared prefixes, then S2 | | | | | 0.73; 316 | 0.78; 145 |
| The same, then zstd | | | | | 0.67; 199 | 0.69; 135 |

We had expected more from the prefixes. But most of a checkpoint is names, digests and hashes that are as good as random: entries are 36 to 39% of it, and retry records 23 to 33%.

**The choice** is S2 for each record, inside `wal`, so one piece of code serves all three logs and no message changes. The plan had been to compress a checkpoint once, in the seat, and have standbys keep those bytes.
With zstd that would take about the same processor time in all, and leave 80 to 180 bytes an operation less (estimated). It needs a second form of every part on the wire, and a liar's bytes in honest logs. It was not built.

A warden reads the log of an executor that may lie, so a record may grow at most sixteenfold. One that would is stored as it is. The new format is masked too, which keeps the formats in one line.

We first forgot that a warden of 0.6.0 may outlive the switch. It would have read nothing in such a log, and so lost its guard for a store that is ahead of the monitors. Kept checkpoints now keep the old format until their warden says that it reads the new.
The simulator's oracle had searched journals for a round's hash, and failed every seed once they were masked.

**Measured** on 32 cores, with `leases` as in [the beat](a-slower-beat.md), three times each. The devices took 1,609, 1,675 and 1,671 bytes an operation before, and 1,177, 1,273 and 1,273 after.
The nodes took 13.3 and 13.5 cores before, and 13.9 and 13.7 after, in the two passes that the host left alone. The slower beat then brought the bytes to 1,170, since each sync rewrites a page.
