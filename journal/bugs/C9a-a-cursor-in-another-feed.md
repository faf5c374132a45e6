# C9a: a resumed watch read another directory's feed

**This is only partly fixed.**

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
A cursor from before the switch has no slot, so every feed that had reached it by then still takes it (C9b, `client.TestACursorFromBeforeTheSwitchGivesNoOtherDirectorysChanges`).
