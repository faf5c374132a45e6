# Wall time comes from the monitors alone

**The problem.** Retention and certificates end by the cell's wall time, which never goes back. The first version took
the median of three monitors' clocks, and when one missed a probe it let the seats' clocks break the tie. A machine with
a monitor and a seat was then two of five clocks, and a lying variant the third. `TestALiarAndOneBadClockDoNotMoveTime`
showed both directions on real processes. With those clocks 20 years ahead the cell was in 2046 within half a second,
for good. With them 20 years behind, its time moved 0.3 ms in 0.4 s.

**The options**, for when only two monitors answer and they differ:

| | A clock that is ahead | A clock that is behind |
|---|---|---|
| Ask the seats | moves time, with a liar | stops it, with a liar |
| Take the lower | harmless | stops time |
| Follow the higher, at a bounded slew | gains without bound, only slowly | harmless |
| Take the lower, and otherwise run on with lease time, up to the higher | harmless | harmless |

We took the last. Lease time already follows no single clock, so running on with it adds no new trust. The price is
that wall time may be ahead by what lease time can make up: 40 ms, or half a second among distant monitors. While one of only two clocks is behind, it also
loses the time in which nobody can renew, and regains that when the third monitor returns.

**Two bad clocks are outside the faults covered, but their damage cannot be undone.** One wrong time server can set
every machine's clock, and a cell on one machine has only one. So a step of more than a day waits for
`ledgerline accept-clocks`, and time runs on meanwhile. A cell that was switched off could at first step by 30 days,
until [a restart was seen to end retention that way](bugs/O5-a-restart-takes-a-step.md). It now waits like any other.

**A wrong guess.** The first draft let a new cell take the lower of two readings. A clock that read 1970 would have
dated the first files, and the right time would then have needed an operator and ended their retention. A new cell now
waits for two clocks that agree within a day.

**What a review found.** A clock that had *just* begun at 1970 still dated a new cell, since it is less than a day from zero. And the
microsecond that keeps two rounds apart was added to wall time itself, so while that ran on beside a clock that was ahead, it gained
2.5 s an hour at 700 rounds a second. Stamps are now kept apart from it.

**Left as it is.** With only two monitors answering, one whose *monotonic* clock stops also stops lease time, as the
design's "the lesser of two" says. If its time of day is behind as well, wall time stops with it.

**Running on could overshoot.** Once stamps ran ahead of proven time, the simulator stamped a round 15 ms past true time (`--machines`, seed 1578 at d36784f).
Wall time had followed a fresh reading, and then ran on by a step in which proven time merely caught up. It now runs on only once proven time has passed
the stamp of that reading, which is the argument that keeps leases from ending early. That seed passes on that commit with this change alone. My first two
unit tests passed without the change, and were useless: it takes a near follower that seldom answers beside a far one that answers unevenly.

**Later changes.** Wall time now runs on past clocks that were set back ([TA1](bugs/TA1-a-clock-that-steps-back.md)), and the day bounds the sum of all steps ([J39](bugs/J39-steps-that-add-up.md)).
