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
the former 0.4 s, with the round trip and with the longest delay that the monitor has lately seen end by itself: a silence, a stall of its own, or a sync.
A leader whose followers have committed what its own disk has not saved for as long hands over. None of this bears on safety: each only starts an election.
