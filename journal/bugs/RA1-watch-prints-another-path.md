# RA1: `watch` printed the path of another file

## How it showed

Independent testing of the fix of A26 found it, and 5b613b91 has it too. With `..` after a symlink in its argument, `watch` reported changes under paths that led elsewhere.

## Cause

`eventOf` cleans the directory's path as text.

## Fix

The cell first resolves the path up to its last `..`, as for [`find`](A26-find-prints-another-path.md).

## Cost

A few more reads for a path with `..`.

## Test

`TestAWatchPrintsPathsThatLeadToWhatChanged` in `cmd/ledgerline`.
