# R2. `recover` said that nothing may be lost, and lost confirmed writes

## How it showed

The seats' machines lost power, standbys took over and confirmed a write, and were then lost with two monitors. `recover` read the old seats
and a monitor's far longer log, said "Nothing", and asked for no consent.

## Cause

It took the absence of later journals for evidence. It asked only for the last seats that the gathered folders knew of, and a monitor's rounds that did not join the log were dropped.

## Fix

One list of doubts (`recovery/loss.go`) decides both what the report says and whether `--accept-loss` is needed. It has two new ones.

- An executor of the layout has no folder that shows what it last did. One is enough, since it and a liar are a majority.
- A monitor's log ends later than the new one, and is not shown to be a stale branch or older than the last recovery.

Rounds that are given up with `--without` also keep the report from saying "Nothing".

## Cost

A recovery without some standby's folder now needs `--accept-loss`. If every folder is an old copy of one moment, still nothing can tell.

## Test

`TestAStandbyThatIsNotSeenMayHaveTakenOver`, `TestAMonitorsLaterRoundsAreNotDroppedInSilence` and `TestRoundsThatAreLeftOutAreALoss` fail without the fix.
The older tests of plans left out the standbys' folders and expected no doubt, so their helper now adds them.

## Attacked

Its tests fail when the two new doubts are taken out, and the hunt's script holds. Folders that are all old copies still get "Nothing", with the caution that follows it, since nothing in them differs from a cell that stopped then.
That no longer costs any contents: see [K30](K30-numbers-drawn-again.md).
