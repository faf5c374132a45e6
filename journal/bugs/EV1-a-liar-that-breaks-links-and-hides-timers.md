# EV1: a liar that hides its timers seemed to keep its seat too long

**Found** by `ledgerline-lab simulate --ruses --seed 23`, after other changes had shifted the simulator's draws. The evasion began at 5.0 s, and the holder still had its seat at 10.0.

**The cause was the test's clock.** The whole run has 17 expiries. One decision at 7.1 s was void, which proves nothing against a holder, and the first lease ran out at 7.9 s.
Until then the liar had no timer to hide, and sent what an honest holder sends. It got a challenger at 8.6 s, and lost its seat at 10.15.

We had suspected the gap that each new link opens in the samples. It excused nothing. Both evasions that hide timers were timed on 234 seeds in which the liar had a seat to lose:

| | Least | Most |
|---|---|---|
| From the evasion's start to the first expiry | | 3.0 s |
| From that expiry until three others vote | 0.36 s | 2.35 s |

Only the two seeds whose first expiry came after 2.9 s took over 5 s in all. One of them broke no link.

**The test** still allows 5 s from the start. It now also waits until 3 s after the first expiry, for these two evasions alone. The judge is unchanged.
