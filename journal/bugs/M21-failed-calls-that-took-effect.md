# M21: calls that failed with `ENOSPC` took effect

## How it showed

A `truncate` that the store had no room for was saved by another writer's `close`. A `write` that `$TMPDIR` had no room for was saved in part. An `fallocate` that failed grew the file at the next merge.

## Cause

Each changed the draft, or its record of edits, before the step that could fail.

## Fix

Edits are noted once the scratch copy has changed. A write is one system call on that copy, and returns a short count if only a part had room. A truncation by name that cannot be
saved is taken back. It gives `EIO`, which says that it may take effect, if the draft holds other changes too. So does an `fallocate` that may have zeroed a part of its range.

## Cost

None was found.

## Test

`full_test.go` in `internal/tools/mount`. Each of its tests fails without the fix.

## Attacked

A second reader ran the original reproduction, which passes, and found no other way to the same harm by reading.
