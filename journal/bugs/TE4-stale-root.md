# TE4: a pause of 0.4 s gave a stale root

Found by independent testing of clients and several cells on 1bceb6ac.

## How it showed

`Stat` of `/` lacked a confirmed xattr, and had an earlier ctime.

## Cause

Another cell's root was taken after 250 ms.

## Fix

It stands in only once the first cell has not served the client for 3 s. To refuse even then was rejected: mounts are promised to start, and to pass the root, while the first cell is down.

## Cost, and what the first fix left

The first such reads of an outage wait 3 s. In a longer outage the root's size, times and count of xattrs are still the other cell's.

## Test

`TestASlowFirstCellGivesNoStaleRoot`.

## Attacked

The change was read, and the case was run again with and without its trigger. With the first cell's gateway paused, a client's first `Stat` of `/` took 3.2 s and later ones 0.25 s. `mkdir -p`, `put` and `mv` in the second cell did not wait.

## The second fix

`Stat` of `/` is the first cell's or `NO_MAJORITY`. Another cell's root stands in only for a caller that says by `client.PassingRoot` that it just goes on from there, as `put` and the mount do.

A mount's own root still shows the other cell's size and times. The kernel asks alike for a `stat` and for its check of a path, so to refuse one would stop every volume.

Test: `TestTheRootIsNotStaleWhileTheFirstCellIsDown`. `TestTheOtherCellsServeWithoutTheFirst` demanded the stand-in of a plain `Stat`, and now asks for it.
What remains is shown by `mount.TestAMountsRootIsNotStaleWhileTheFirstCellIsDown`.

## Attacked again

With the first cell paused, over 30 commands were run in the second, beside those of 0.5.0. None newly needed the first cell. A mount started and saved a file.

## The third fix

The stand-in shows the present as its times, the size 0 and one link, which programs take for "not counted". The last times that the first cell showed would hide a change that it confirmed to somebody else just before it went down.

Test: `TestTheRootShowsThePresentWhileTheFirstCellIsDown`. 
The claim above, that Linux asks alike for a `stat` and for its check of a path, [proved wrong](../limits-attacked.md). But programs in the volumes that are well stat the root too, so a refusal would still break them.
Only the first cell has the true times, as the known test `TestAMountsRootHasItsTrueTimesWhileTheFirstCellIsDown` shows.
