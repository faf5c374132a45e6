# A26: `find` printed the path of another file

## How it showed

Independent testing of the archive's commands on 5b613b91 found it. With `..` after a symlink in its argument, the paths that it printed led elsewhere, so a following `rm` removed the wrong files.

## Cause

The walker cleaned its top's path as text, and so did `verify` for the name of its results.

## Fix

The cell resolves the path up to its last `..`, by the code that the trash uses ([Y19](Y19-dotdot-in-the-trash.md)). `ls -R`, `rm -r` and `hold -r` print such a path as it was typed.

## Cost

A few more reads for a path with `..`.

## Test

`TestFindPrintsPathsThatLeadToWhatItFound` in `client/archive`.

## Attacked

`find`, `du` and `verify` took `..` rightly in a second cell. `watch` had the same mistake ([RA1](RA1-watch-prints-another-path.md)).
