# RW7: a rename gave `ESTALE` after thousands of moves

## Who found it

Independent testing of the fix of [TH4](TH4-two-moved-directories.md).

## How it showed

Another mount moved two directories, and then 4,000 more. A rename of one of the two over the other gave `ESTALE` after 5 s.

## Cause

The mount showed Linux the latest moves first, and its time ran out before those that the call needed.

## Fix

With over 15 moves to show, it first walks the call's own paths, which it reads from `/proc`. It then begins with the directories that are known to have moved. Only the order changes.

## Cost

Up to two more walks for such a call, which still takes 5 s.

## What remains

Linux does not pass on where a call is going. So one that the mount cannot see may still get `ESTALE`. So may one that is no `rename`, `open` or `stat`, if it runs beside a rename.
By reading: directories that other calls have found moved go first too, so a thousand of those can still use up the time.

## Test

`TestARenameMeetsTwoDirectoriesThatWereMovedBeforeThousands` in `internal/tools/mount`, seen to fail without the fix.
