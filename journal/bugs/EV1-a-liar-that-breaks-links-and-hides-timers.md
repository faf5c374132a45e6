# EV1: a liar that breaks its links and hides its timers keeps its seat too long

It is open. `ledgerline-lab simulate --ruses --seed 23` shows it. The seed began to fail when other changes of the core shifted the simulator's draws. Whether earlier commits had the bug was not tested.

The evasion begins at 5.0 s. The holder gets a challenger only at 8.58 s, and still has its seat at 10.0. The whole run has 17 expiries.

**The cause is not traced.** A hidden timer is found only by a sampled decision (`monitor/obligation/samples.go`). So either no timer ended in the first three seconds, and the test counts from before the fault's first effect, or the gap that each new link opens excused the samples.

The sweep expects this one failure, by its seed, its rule and its evasion. It must go once the judge, or the test, is mended.
