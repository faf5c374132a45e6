# Walks beside ordinary writers

## Who found it

Independent testing of the fixes of RM3 and SB3, and their author's own list of what was left.

## How it showed, and why

| Showed | Cause | Fix |
|---|---|---|
| Beside `rsync` and editors, 9 of 61 runs of `find` failed as "met twice". | A temporary file was excused only once the follower had a bound. | [Drafts](../going-back.md#drafts). |
| Beside a loop of `put` and `rm -r`, `get` failed with "has taken the place of something that was copied". | The directory was made again before the horizon was fixed, so it passed for an older one. | One that takes a name without an arrival was made during the walk, and so was every later inode. It is left out. Merging it into the first copy was rejected, since its mode could open what the first had kept private. |
| Beside the same loop, `get` failed with `NOT_FOUND`. | It alone of the walks took a directory that was removed before its listing for a failure. | It passes over that, but for the top. |
| `du` counted twice a file that gained a link ahead of it. | It remembers only files with names still to be met. | After the first pass it takes back each such file that the trail has more often than it has counted. Remembering every file would have cost memory for each. |
| Under rules 7, a sweep removed the blob of a file that had another inode's locator and kept moving. | It went on after a walk that proved nothing. | It keeps all, says so, and has the next run sweep. Failing would have stopped scheduled runs for no gain. The check of a new store treats such a walk like one that met a directory too deep to list. |
| A user's `undelete` could put private contents under a public link. | Its search met a moving link twice, so the count of links seemed complete. | It goes back for movers, and counts only names that show one version of the file. |

The last three were shown against a test cell with planted writes, and the first three on real cells too.

## Tests

In `client/archive`: `TestATemporaryFileThatIsRenamedFailsNoWalk`, `TestGetLeavesOutADirectoryThatWasRemovedAndMadeAgain`, `TestGetBearsTheRemovalOfADirectoryThatItHasYetToList`, `TestDiskUsageCountsOnceAFileThatGainsALink` and `TestAMovingLinkDoesNotHideOneOutsideFromUndelete`. In `blob`: `TestUnderRules7ASweepKeepsWhatAMoverMayPointAt`.
