# Marks that keep a backup's contents

## The problem

A backup holds metadata only. After `export`, `rm` and `collect`, the backup named a blob that no longer existed. Only a sentence of the manual forbade that order.

## Options

These were compared on paper. Nothing was timed.

| Option | Why not, or why |
|---|---|
| Refuse to collect while any backup is wanted | Whoever keeps last night's backup could never collect. |
| Spare every blob whose version is below the backup's | It needs no list, but also spares what was dead before the backup. With nightly backups, a blob that lived through one night would never go. |
| Give `collect` the backup files | They are on tape or elsewhere, and whoever forgets the option loses data. |
| Let a mark expire, or end with the export's session | A pause or an outage would end it while the export goes on. A mark that is left costs only space, and `collect` names it at each run. |
| **Spare all from before the export begins, and narrow that to a list when it ends** | Chosen. The list has 8 bytes for each blob, so 16 GB at 2 billion files, and a collection streams it past its candidates. The export reads its own file once more. |

## Why a running collection is safe

It reads the marks after its last question about a file. If it misses a mark, that was stored after all its candidates were dead, and the export began later still. A backup holds every write from before it began, so it names none of them.

## Release 95de1ea

Its `collect` refuses a store with a name `cells/INDEX-…` that is not the cell's own identity, and looks again before it removes anything. So a mark has such a name for each cell.
Its `--accept-loss` looks only at the start, so one that is already running is not stopped. Its `store set` refuses too, and the marks must be released before going back to it.

## What the first design missed

A collection holds at most 4 million candidates. Had the marks been read only at the end, 4 million marked blobs would have filled every run, and nothing else would ever have been removed. They are now also read whenever the bound is reached.
A store that was copied before an export and set after it would have lost the mark, so `store set` demands the marks.

## Attacked

No way was found to lose a blob. On two real cells, 113 overlapping exports left 113 marks. A mount of 95de1ea saved files that it also renamed, linked and changed in mode, so the gateways' condition on locators does not hurt it.
After `export` and `rm`, `collect` spared that mount's blob, and the `collect` of 95de1ea refused to run. With the store moved away, `export` failed at once, and both `--store` and `--no-mark` worked. An export that failed left no mark.
Buckets and restored clusters were checked only by reading.

By reading, a member's save that is under way while her blob is taken over cannot be confirmed, since she can then no longer find the store's marker.
Under umask 002, `up` works, and `store set` refuses a fresh folder with advice. The tests failed there, and now set their own umask.
