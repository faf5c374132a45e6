# RJ8: tail -f ended when its rewritten log was appended to

## Who found it

Independent testing of the fixes to the mount's contents, on 511f982f.

## How it showed

Another mount emptied a log, and the machine of `tail -f` at once appended more than it had held. `tail` ended with `ESTALE`. On 5b613b91 it went on.

## Cause

The fix of [Q5](Q5-a-neighbours-lock.md) took a reader that waits at the end for one that is partway through.

## Fix

A reader that has called `fstat` at the end twice since its last read goes on, by the same rule that moves a waiter to a newer version.

## Cost

A `stat` of a file that has been read through an open descriptor looks at its caller in `/proc`. A `tail` that has not reached the end, or that the mount cannot see, still gets `ESTALE`.

## Test

`TestOnlyAReaderThatWaitsAtTheEndFollowsARewrittenLog` in `internal/tools/mount`, seen to fail without the fix.
