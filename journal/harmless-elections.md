# Harmless elections

**The problem.** A paused leader cost clients 0.7 s, and every election ended each request in flight with an error. Followers waited 0.4 s
for a silent leader because an election was dear, and a gateway gave its bundles up 25 ms after their leader had gone.

## The next leader resolves a write

| Message | |
|---|---|
| `View.binds_terms` | This leader keeps the rule below, and answers `Unresolved`. |
| `Submission.term` | The term of the view by which the gateway sent it. A leader of any other term refuses its bundles. |
| `Submission.unresolved` | To the leader of a later term: some bundles, their term, and a round that was committed before any of them was sent. |
| `Refusal.absent` | Those bundles were never ordered, and never will be. The gateway sends their calls again. |

A bundle that is in the log needs no answer, since the seats execute it and reply. Nor does one of which the leader cannot tell.
The gateway answers `OUTCOME_UNKNOWN` if it has heard nothing 0.5 s after asking, or no new leader 0.3 s after losing the old one.

1. **A bundle names one term, and is ordered only in it.** Once an entry of a later term is committed, the rounds of that term are final.
2. **A bundle's ID is sent once.** Every further attempt has a new one, so no late refusal, resolution or ballot fits it.
3. A leader calls a bundle absent only when it has committed in its own term, its log has passed the check against the executors, and it owes no leap.
   It must hold the round that the gateway named, from that term or an earlier one, and every round since, and none of those may be a leap.

Reads have no effect, so a gateway sends them again as soon as it sees a new term or a new link.

**A mixed cell.** A bundle is asked about only if the view by which it was sent, and the present one, both have `binds_terms`. A monitor that
restarts with another release has new links, and gets no bundle before its own view. The last release's gateway names no term, and is served in any.

**Where the first design was changed.** It wanted the whole of the bundle's term in the successor's log. A term lasts for days and the log for seconds,
so that would hardly ever have held. It also kept the bundle's ID: a refusal of the first attempt, held up on its way, could then have passed for one of the third.

## A short timeout

A leader probes its followers' clocks every few milliseconds, and they answer. Either side takes the other for lost after a silence of 50 ms. That grows, up to
the former 0.4 s, with the round trip and with twice the longest delay that the monitor has lately seen end by itself: a silence, a stall of its own, or half a sync.
A leader whose followers have committed what its own disk has not saved hands over 75 ms later. None of this bears on safety: each only starts an election.

| The longest wait of any request, in ms | Killed | Paused, mute or cut off | Deaf | Hung disk |
|---|---|---|---|---|
| Simulator, ten seeds, round trips under 1 ms and syncs of up to 2 ms | 13 to 36 | 45 to 83 | 40 to 81 | not kept |
| Real processes, 2,000 a second on four cores that were 7% idle, once each | 135 | 191, 227 and 256 | 173 | 264 |

No request was refused or had an unknown outcome. In the real run the calm p99 was 20 to 50 ms, and the timeouts had grown to between 60 and 180 ms.
With the race detector, on four cores that also ran the simulator, 90 s had no election, although the monitors logged 494 stalls of over 50 ms.

What was wrong at first:

- **A new leader judges afresh.** A second reader saw that a liar which stalls the leader's machine for a moment each 1.5 s would never be overtaken. A term now has 0.4 s for its first 5 s.
- **Each election begins an era**, and `collect` must see each one. The monitors kept 256. They now keep 4,096, and after 128 in a day the timeout is 0.4 s.
- A disk had only the timeout. The simulator's disks take up to 120 ms now and then, and the lead moved for nothing in 2 seeds of 10.
- The slower follower decided. One that had just caught up remembered its own stall, and made an election 100 ms longer. Delays in a term's first second no longer count,
  and a follower whose peer has given up waits half as long. The figures above are from before that, and before the last change below.
- A deaf leader's chosen successor may lack its last entry. The other follower then waited for 0.4 s. It was first made to stand at once, but so did a deposed leader that
  woke during an election, which split the votes three times.

The wait for the first round after winning was left alone: it is two ticks for the clocks, and one commit. A leader that only the gateways or only the executors
cannot reach still costs 0.4 to 0.7 s ([why](the-fittest-monitor-leads.md)).
