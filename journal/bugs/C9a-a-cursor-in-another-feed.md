# C9a: a resumed watch read another directory's feed

## How it showed

A reader stopped, two watched directories were exchanged, and the reader resumed with its path and cursor. It got the other directory's events, and no error.

## Cause

A cursor is a sequence in one feed, and the sequences of different feeds overlap.

## Fix

`Watcher.Directory` and `Client.Resume` go on by the directory's number. `ledgerline watch` takes it as `--inode`, and prints it where it says how to resume. A gRPC caller gives it as `at`.

## Cost

None.

## What remains

A path and a cursor alone do not say which directory was meant, and the cell does not record where a directory has been. To put the feed's number into the cursor would change what every client
and script takes for a sequence, and needs new rules (`TestACursorAndAPathGiveNoOtherDirectorysChanges`).

## Test

`TestAResumedWatcherKeepsToItsDirectory`.

## Attacked

By reading only: `Resume`, `ErrMissed` and the end of a feed lose no event without an error. A cursor of the last release read on after an upgrade ([the drill](../moving-to-rules-5.md)).

**Under [rules 6](../rules-6.md).** Slots keep the cursors of one cell apart, and gateways those of several ([the move](../moving-to-rules-6.md)).
A cursor from before the switch has no slot, so every feed that had reached it by then still took it (C9b).

## C9b

Take two feeds that have both reached cursor c. In one history the reader reads `/a` up to c, and the directories are then exchanged. In the other they are exchanged first, and the reader then reads `/a` up to c.
The state and the request are the same, and the right answers differ. So the only right answer is a refusal. These options were weighed on paper.

| Option | Why not |
|---|---|
| Refuse only if another feed has that cursor. | The reader's feed may have ended with its directory, and left no trace. |
| Take it if no directory on the path has been stamped since write c / 4. | Sound, but c / 4 is about when the feed began, so one new name in the root since then defeats it. |
| Refuse every old cursor, in the rules. | Each running watcher would lose its place at the switch, and five implementations would change. |
| Refuse under rules 5 too. | No better cursor exists there, so every reconnection by path would fail. |

Chosen: after the switch a gateway refuses an old cursor that comes with a path, and the error says to give the inode. The Go client reads by number, so `Watch` first asks once by path.
The last release's client does not, and its requests are exactly those of `Resume`, so no gateway can refuse them. Tests: `client.TestACursorFromBeforeTheSwitchGivesNoOtherDirectorysChanges`, `gateway.TestACursorOfRules5IsTakenOnlyWithAnInode`.
