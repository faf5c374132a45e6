# K30e: a second recovery made cursors expire

## How it showed

It was a known issue of 5b613b91. After two recoveries that lost nothing, a reader got `CURSOR_EXPIRED` although the feed still had its events.

## Cause

A watch record had room for the cursors of one earlier stretch.

## Fix

Under [rules 7](../rules-7.md) it keeps thirty more, for as long as the feed has their events. An empty stretch is kept too, since a reader may hold its one cursor.

## Cost

Up to 20 bytes in the watch record for each leap. A cursor still expires after 32 leaps.

## Test

`TestACursorOutlivesTwoRecoveriesThatLoseNothing`, and the limit "stretches" of each variant's `TestConformance`.
