# RM3: a file dodges every listing of a walk

## Who found it

Independent testing of the fix of J34.

## How it showed

A relay timed 18 renames, so that a damaged file was never on the page that was being listed. `verify` said "0 bad".

## Cause

A walk ends after eight returns, and fails only if the last one finds an older file.

## First fix

The last returns compare each changing directory's size with its listings ([the census](../going-back.md#the-census)). The walk goes on while entries are unaccounted for, and fails after 32 returns.

## Its cost

Only beside writers who never pause: a further read for each changing directory, 16 bytes for each of its entries, and up to 24 more returns.
On the real programs, 362 runs of `find` beside temporary files, saves by rename, a spool, and `put` with `rm -r` had no failure by the census. Five failed in the older ways, as did three of 362 without it.

## What that left

A removal since the last listing makes up for a dodger in the count, and a file that hops between directories can dodge the reads of their sizes too. The root of several cells has no census.
A client cannot tell those from a busy tree. Only an owner may read a feed, and the root of several cells has none. A rule would help: each directory could note the last rename that took an entry from it.

## Fix

A walk follows [the arrivals](../going-back.md#the-arrivals) that rules 8 record, and the census is gone.

## Test

`walk.TestAWalkThatSucceedsHasMetAllThatStayedInTheTree` runs seeded movers between a walk's requests. With the census, three seeds of its dodger beside writers ended without the file.
In `client/archive`, `TestEndlessRemovalsAndTemporaryFilesFailNoWalk` guards the other side, and `TestAWalkNoticesAFileThatDodgesBesideRemovals` is now an ordinary test.
