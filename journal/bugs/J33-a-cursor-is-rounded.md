# J33: a reader of `watch --json` could round a cursor

## Who found it

A reading of the code.

## How it showed

A decoder that keeps numbers as doubles read 2^53 + 1 as 2^53, from which a resumed watch repeats an event.

## Cause

Cursors pass 2^53 from the eighth feed on.

## Fix

From 2^53 on, `cursor` is a string. The other half of the row stays: two cells share a cursor if feeds in one slot differ by just a multiple of 2^40, and ending that needs another layout of cursors.

## Cost

A reader that demands a number fails there, and must take `cursor_text`.

## Test

`ledgerline.TestNoReaderOfJSONRoundsACursor`.

## Attacked

The change was only read.

The other half is shown by `client.TestACursorGivesNoChangesOfAnotherCellThatHasLeapt`, with a leap of 2^38 numbers.

## The second fix

A cursor now tells its cell at any position, or is refused with a path ([far cursors](../far-cursors.md)). That test passes.
