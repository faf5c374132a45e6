# Dating leases ahead of proven time, so that distance does not stretch them

**The problem.** One probe of the monitors' clocks was open at a time, and a step of lease time was capped at 20 ms. A check from outside found leases
lasting 2.7, 4.6 and 7.7 times their TTL with 30, 60 and 100 ms between monitors. With 100 ms each way, every commit also counted as a stall, which
stops lease time: in `TestALeaseKeepsItsLengthWithMonitorsFarApart` a lease of 2 s had not ended after 25 s.

| Option | |
|---|---|
| A larger grace, and so larger steps | It lengthens every lease in every cell, is a rule that all variants share, and still limits the distance. |
| Keep many probes open, and stamp rounds with the median | A stamp then lags by a delay that nobody can bound, and a lease that it dates is short by as much. |
| Two times: a stamp that leads, and a proven time that decides | Chosen. Safety depends on no delay. |

**The choice.** Package `clock` has the rule and its proof. A clock's tally may not pass the stamp of the last probe that it had answered, so only time
measured after a lease was dated can end it. The stamp leads by 20 ms and 1.25 round trips, between 40 and 500 ms, and timers are decided 40 ms ahead of
proven time, out of the grace. Monitors in one room therefore see no change. The limit on a stalled commit, the number of rounds in flight and the
pause between campaigns grow with the round trip too.

**Where the first design was changed.**

- It had each follower keep its own tally. The leader can work that out from the readings that it already gets, so followers keep nothing,
  nothing has to be reset in a new term, and followers of the last release serve as they are.
- A round records how far its stamp was ahead (`unproven_ms`), not the proven time. Then an absent field means the right thing for a round of the last release.
  Until the switch to rules 3 the lead stays at 40 ms, since a leader of that release would not read the field.
- Serial numbers start at random. A monitor that leads again could otherwise take an answer to its last term's probe.

**The result,** on a shared machine with 100 ms each way and an election across it: a lease of 2 s lasted 2.51 s, from asking for it to the first reply without it.
The property test runs 4,200 histories of delays, losses, stalls, elections and one bad clock.

**What remains.** The lead follows the furthest follower that answers, so that a frozen clock nearby cannot slow lease time. One follower that is very slow
thus lengthens every lease, by 0.46 s at most. Round trips over 0.4 s are not allowed for.
