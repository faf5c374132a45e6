# CON3: the console had a banner for each span of unchecked rounds

**Found by** independent testing of the console on 1270936f.

**How it showed.** Up to 16 undated banners stood above the seats, and pushed them off the screen.

**Cause.** The page made a notice of each span in the status.

**Fix.** One banner names the latest span with its date, and says if `status` lists earlier ones. It stays, since those rounds never become checked.

**Test.** `console.TestUncheckedRoundsTakeOneBanner`.
