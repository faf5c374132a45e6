# K40a: the first challenger came from the site whose disks were slow

**Found by** independent testing of [twelve cells at full size](../twelve-cells-through-faults.md) on 68d39290.

**How it showed.** With all of a site's disks slow, three votes were missing for 7.1 and 9.2 s, and one cell refused 9,962 requests.
In that cell the first challenger was as slow as the holder, the rival came a second later, and the seat moved 3.3 s after the first was named.

**Cause.** No warden shows a slow disk, and the ranking preferred a site without another seat. With a seat in each site, that is always the slow holder's.

**Fix.** The rule that avoids a machine on which every holder lags now covers such a site too. That ranks below sharing a machine with another seat, and above sharing a site.

**Cost.** When one machine of a site is slow, two seats share another site until a move spreads them, which takes a trial of 1.5 s. That move may try the slow site, and its trial is the only guard.

**Not explained.** The logs of the two long cases were lost, so this is only their likely cause. Nor do the logs say why the two other seats showed a shortfall in the cell that refused.

**Test.** `control.TestTheFirstChallengerDoesNotComeFromTheSiteInWhichTheHolderLags` fails without the fix.
