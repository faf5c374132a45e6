# Commands that misled

## The problem

Trials by a new user, and bug reports about other storage software, showed commands that exited 0 with no effect or printed something false.

| What happened | Its kind | What was done |
|---|---|---|
| `--period 6m` made a vault of six minutes, for good. `--settle 1d` and `--bytes 20GiB` were refused. `20G` was a power of 1,024 in one flag and of 1,000 in another, where `1,5G` read as 15 GB. | Each flag had its own parser. | One package, `internal/input`. |
| A certificate with a byte order mark was "no certificate". | Each reader took bytes for UTF-8. | One library call, in the same package. |
| `retain --until 2004-…` and `hold --lift -r` with a misspelt name did nothing. | A command about locks succeeds with no effect. | Both fail. Looking for more of the kind found that a hold on `/` reached only the first cell. |
| `watch` joined events to the path as typed. | A remembered path for something that is followed by inode. | `Watcher.Path` checks the path once for each page of events. |
| The refusal of `vault create` on a collection advised `rm -r`. | Advice was chosen by the code alone. | The general advice names nothing that destroys. |

## Options that were not taken

- **Refusing `m` everywhere.** The documents of the release give `--settle 10m`, and nobody means months there. Only lengths that may well be months refuse it.
- **Calendar years.** A period is a number of seconds that begins later, so `10y` has no fixed length. Rounding 365.25 days up is never too short.
- **The path at the time of an event.** A feed does not hold the renames above its directory, so it cannot be known.

## Counting a volume that is in use (N3a)

A walk misses a file that moves from ahead of it to behind it. The count now reads the volume's feed, keeps a subtotal for each directory, and lists again those that events name.
It is accepted only if the feed is still empty after `SetUsage`. After 200 passes it fails, and leaves the volume full.

Marking the figures lost *before* the walk would stop all growth, and so make a quiet moment likely. It was rejected: `SetUsage` moves nothing from the root's account when the old figure is lost,
so the root would keep every new volume's files, and users would get `NO_SPACE` for the length of the walk.
Comparing the directories' versions, as `hold -r` does, misses a file that grows.

## Attacked

- A file that gained a link in a directory made during the count was counted twice, since events of unlisted directories were passed over. Links are now noted first.
- `watch inbox --inode …` said that the directory was "no longer inbox, but /inbox". It now keeps the path as typed.
- A configuration was read rightly in each encoding that Windows saves. Exchanges during a count, and links that come and go, held.
