# Timers, time and entropy

**The problem.** A lease must not end before its TTL has passed since its holder *sent* the request, whatever one
clock does; and all executors must end it in the same round.

**Lease time.** Three ways to date a lease were considered.

| | |
|---|---|
| The leader's clock, checked now and then | A leader whose clock freezes and then jumps dates a lease in the past. Unsafe. |
| A probe of the other monitors for each round | Safe, but adds a round trip to every write. |
| A probe each tick, capped steps, and a fixed grace | Chosen. The lag of a stamp is provably under 50 ms, and every deadline includes that. |

So a lease lasts 50 ms longer than asked, and the decision comes 13 to 15 ms after that (p99, at 52,000 expiries
a second). `expiry_late_ms_p99` is the second figure; a holder sees the sum. Steps were capped at 20 ms, so lease
time ran slow if monitors were more than 20 ms apart. [That has been replaced](stamps-ahead-of-proof.md).

**Wrong guess.** Summing the median of each interval looked enough. It is biased upward when one clock races,
so each clock keeps a running tally instead. Even that was wrong at first: the property test found a racing
leader and lost answers gaining 80 s in a minute ([model-check](model-check.md)).

**Reports are not kept; timers repeat.** The design has executors send outstanding reports to a new leader. The
host would need a set of them, and a way to learn which a renewal had made moot. Instead a timer fires again
every 500 ms for as long as it is live. A new leader, a broken link and backpressure are then all the same case.

**The tally runs in the leader's loop**, not beside it as designed. Each seat has a budget of 2,500 reports a tick,
which bounds what a flood can take, and in a profile at the rated load the whole loop is 0.17 of a core. With
deadlines bunched on multiples of 5 s, about 260,000 at a time, the p99 of lateness was 767 ms while requests
kept a p99 of 15 ms.

**Debts.** The third seat owes a report for each decision, or dead timers would go unseen. Every way to lose a
report honestly (a new leader, a link, a dropped flood, a new tenure) excuses all deadlines up to a second ahead.
A liar that keeps breaking its own link stays excused; it gains only that its dead timers are not noticed.

**Entropy.** The seed hashes each seat's latest bytes with 32 fresh ones from the leader. An executor never sees
the leader's share before the round is closed, so it cannot steer a handle.
