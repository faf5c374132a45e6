# P10f: an import left a deep link's path unprotected

## Who found it

A known issue of 5b613b91.

## How it showed

A retained file of an earlier release had a link over 256 directories deep. After an import, that could be moved within reach, and another file put at its path.

## Cause

The import's sums carry the greatest second up to the root, and a second cannot be taken back beyond the near way as a pin is. So deep links were left out.

## Fix

The sums double their reach at each pass, so after eight they cover just the near way. Later passes carry only pins. A file whose every link is too deep is still left alone, or else it could never be reached.

## Cost

One more sorted row for each place of a retained file.

## Test

`TestAnImportAnchorsARetainedLinkThatLiesTooDeep`, which also counts the anchored directories. `TestAnImportAnchorsTheWaysOfOlderLocks` now expects the deep link's near way.

## Attacked

The change was only read. Nothing was found. The changed test still compares every directory's anchor, and its old expectation was the bug.
