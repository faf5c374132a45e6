# Moving a cluster to rules 5

`test/switch_test.go` upgrades from this tree with rules 5 taken out, so it cannot see what else has changed since the last release: messages, the monitors' state, formats.
This drill was done once by hand, with the release builds of the last commit that had rules 4 alone, and of this one.

## The drill

One busy machine ran two cells, each with two gateways and six executors of four variants. With the old programs each cell got a volume with a quota, a vault, a default retention with an older subdirectory,
held and retained files with hard links, and contents written through a mount. One volume was watched.

| Step | What was seen |
|---|---|
| Stop, start all on the new programs, write, stop, and start on the old. | Healthy each time. Each release's `fsck` found no problem. |
| Start the old `ledgerline-lab` on the `ingest` mix, at 300 operations a second for 130 s. | |
| Under that load: upgrade, roll back, and upgrade again. | Each took about 14 s. The old `fsck` accepted the new release's export. The locked files' attributes never changed. |
| Under that load: `switch-rules 5` in each cell, `retain --repeat`, `retain --default` and `quota recount`. | Directories above the older locks could then not be renamed, and the older subdirectory had the default. |
| The load's verdict. | 83,296 answers checked, none refused or unknown, no violation, no ejection. The longest gap was 115 ms. |
| Read the feed from a cursor of the old release. | It had the old events, and went on. |
| `collect`, `fsck`, `export`, and a restart of the warden on the new program. | No blob was removed, and no problem found. An old and a new mount both read every file's contents as written. |
| Import the first export, of rules 4, and the last. Lift three holds. | Both started on rules 5, with the older locks' paths protected. `fsck` found no problem before or after. |

No fault was injected, the state was small, and the warden was the old one throughout the load. No new mount saved anything before a rollback: the old release could not have read it (R18f).
The directory with a held file's *second* link could still be renamed, after `retain --repeat` and after the import (P10a).

## What the switch changes for operators

[VERSIONS.md](../docs/developing/VERSIONS.md) lists the holes that it closes. In daily work:

- It is made for each cell, and cannot be undone. Both releases call themselves 0.3.0, so go by `outdated` in `status --json`, and by the offer of the switch.
- Run `retain --repeat /` afterwards. Each locked file gets a new version, and feeds show its retention again, and a hold `ledgerline-repeat` that is placed and lifted. If the run is interrupted, that hold may stay: run it again.
- Repeat each `retain --default`, and `quota recount` each volume.
- A directory above a locked file can no longer be renamed. Under compliance that lasts until the retention ends, whoever asks. So rearrange the tree first.
- Nothing can be renamed into a directory that has a default retention. The answer is `CROSS_VOLUME`, on which `mv` in a mount copies.
- With several cells, only an operator can bring a name back to a cell that it has left. Repeat the `chmod` of each volume that is a user's or that others may write, so that new clients find it while the first cell is down (C4a).
