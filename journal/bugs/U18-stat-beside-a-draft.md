# U18: `stat` missed another mount's save

## Who found it

Independent testing of the mount on 5b613b91.

## How it showed

While a logger had 8 unsaved bytes, `stat` on its mount missed the 100,000 that another had appended.

## Cause

The draft's size hid the cell's, and only an open, a lock and a save merged.

## Fix

A request for attributes merges too, if the cell shows other contents than the draft began with. The record of [U1](U1-a-write-in-parts.md) keeps that from letting a write undo the other's.

## Cost

Such a `stat` fetches the file, and fails if the store does or `$TMPDIR` has no room.

## Test

`TestStatShowsAnotherMountsSaveBesideUnsavedWrites` in `internal/tools/mount`. It fails on 5b613b91.

## Attacked

The change was read, and the case that first showed the bug passes, with and without its trigger.
Seeded random writes, appends, truncations, holes, mappings and locks were compared with a local file, on one mount and on two. Further cases found RE2.
