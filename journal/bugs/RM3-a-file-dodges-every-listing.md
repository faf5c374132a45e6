# RM3: a file dodges every listing of a walk

## Who found it

Independent testing of the fix of J34.

## How it showed

A relay timed 18 renames, so that a damaged file was never on the page that was being listed. `verify` said "0 bad".

## Cause

A walk ends after eight returns, and fails only if the last one finds an older file.

## Fix

None yet. These were weighed, and none was built:

- Failing if a directory still changes would fail every walk beside a writer.
- Comparing sizes and versions cannot tell a move there and back from a temporary file.
- Only an owner may read a feed, and the root of several cells has none.

A rule would do: each directory could note the last rename that took an entry from it. A walk could then tell a writer who only makes files from one who moves them, though not from one who renames new files.

## Test

A script on the real programs, which is expected to fail.
