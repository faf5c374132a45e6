# U1: one write undid another mount's synced write

## Who found it

Independent testing of the mount on 5b613b91.

## How it showed

A program read a record and wrote it back. If a `stat` had told its mount of another's save meanwhile, and the write crossed a page's end, the other's bytes were gone with no error.

## Cause

Only a draft's first request was compared with the version that the view kept. It then moved the view on.

## Fix

When a write, a merge or a dropped draft moves a view on, each writer's handle keeps the ranges that it has not seen (`seen.go`). Every write, truncation and `fallocate` is judged by those,
until the handle reads them or the file is locked. A conflict in a later part of a call drops the draft, since the earlier parts are in it. [The design](../what-a-view-was-shown.md) has the options.

## Cost

The two versions are compared in full, once for each such move. A write with no lock over another machine's bytes now gives `ESTALE` in cases where it used to succeed.

## What remains

What Linux reads ahead through a descriptor counts as read by it, since the mount hears of no later read of those pages. For a write-only descriptor, any read of its view counts.

## Test

`TestWritingBackWhatWasReadUndoesNoOtherMountsSave`, `TestADescriptorMayChangeWhatItHasReadAgain`, `TestAnotherDescriptorsConflictLetsNoWriteUndoTheWinner` in `internal/tools/mount`. Each fails on 5b613b91.

## Attacked

The change was read, and the case that first showed the bug passes, with and without its trigger.
Seeded random writes, appends, truncations, holes, mappings and locks were compared with a local file, on one mount and on two. Further cases found RE5.
