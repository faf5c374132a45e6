# X1, X2, X3: one request walked over any number of dead records

## How it showed

Independent testing of the variants on 5b613b91 found all three. Calls by number on a file whose links were being removed stalled two variants (X1). A standby that was promoted after much trash was dropped ran out of memory (X2). Stats of an orphan whose 100,000 holders had ended cost a seat (X3).

## Cause

Scans stepped over each deleted key, again for each call, and plans kept the empty pages. The rules put no bound on a heavy request's search for a live holder.

## Fix

Each variant now remembers a run of deleted keys in every stage, and keeps no empty pages: [btree](../variant-btree.md), [lsm](../variant-lsm.md), [isam](../variant-isam.md) and [pagelog](../variant-pagelog.md). [Rules 7](../rules-7.md) search at most 512 holders, and an orphan with more is found until the purge has closed them.

The bound on deleted keys holds over many calls, and not for each: the first scan of a fresh run still passes all of it once. Under rules 5 and 6, X3 stays.

## Cost

It was not timed.

## Test

Each variant's page names its tests, which count work. The limit "holders beyond a search" of `TestConformance` has the rule.

## Attacked

1.6 million writes removed and remade the same names, links and trash through kills, promotions and rebuilds, also on stores of both earlier releases, and no answer was wrong. Links by number still cost pagelog its seat ([RN2](RN2-links-by-number.md)).
