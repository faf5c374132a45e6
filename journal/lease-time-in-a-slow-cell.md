# Lease time in a slow cell

**The problem.** Lease time made up 35 ms of a leader's stall at most, because [more had let files settle early](bugs/N6-a-stall-settled-files-early.md). A slow leader [now gives way](a-slow-leader-gives-way.md), but not if all monitors are slow.
And it ran on for 0.7 s of a pause of the executors, which ended short sessions ([REC4](bugs/REC4-sessions-ended-in-a-pause-of-the-executors.md)).

## Making up stalls

A stall may count only for the rounds that were dated before it.

| Option | Verdict |
|---|---|
| Hold every write after a stall until a follower's clock has proved its length | Not built. With followers that stall at other moments, that is two more stalls for each write. |
| Count only what a follower's clock has proved since the last round | Not built. Under load that is nothing. |
| The stamp makes up what followed the last round, by the leader's clock, and no more than another monitor has lately seen of such delays | Chosen. |

The stamp's lead over proven time grows with that shared delay. Proven time is as before, so leases still end only by two monitors' clocks.
A file settles by the stamp. With a right clock on the leader, that gains no more than the grace. A wrong one can gain up to the lead, as it could where monitors answer late, and only while another monitor has seen stalls too.
That is open as N6a. Without the longer lead, lease time would crawl among slow monitors again, and a cap on it would only lessen the gain.

**What was wrong at first.** A round that closed between the end of a stall and the next tick had the old stamp, so the stall was lost. With stops of 200 ms, simulated lease time still ran at 16 to 30%. Such a round now waits for that tick, once, and it runs at over 75%.

Before that last change, on real processes with all three monitors slow, a lease of 3 s kept another client out for:

| The monitors | |
|---|---|
| stop together for 200 ms, and run for 10 | 4.8 s |
| each stop for 100 to 200 ms, and run for 10 | 3.7 s |
| stop together for 70 ms, and run for 30, at 25,000 a second | 3.2 s |

Outages are noticed in ticks, which are then few. So no stall is made up once gateways, seats or commits have been silent for three of them.

## Stopping sooner

Lease time stops 150 ms after two seats last agreed, as it does for silent gateways. A fixed limit would halve its pace on seats whose syncs take 300 ms. So the limit grows by the second longest such wait that has lately ended by itself, of at most 0.7 s.
The longest was [wrong in two ways](bugs/TS1-lease-time-misjudged-the-seats-pauses.md).

**Costs.** After a stall that was made up, leases last that much longer for up to 30 s. Stops of 0.4 s or more count as outages. An outage among slow monitors costs a lease three of their stalls.
