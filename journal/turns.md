# Turns that wait for no one variant

**The problem.** Wardens restarted one outdated node at a time, and only while the cell was whole. So one variant that stayed down, or
said that it was rebuilding, stopped an upgrade or a rotation of keys for good: neither had ended after 90 s. That included the upgrade that
would have patched it. One that trickled made the turns take 25 s. `deploy` would not replace a lost machine beside such a variant either.

A copy that does not return is either lying or has met a bad program, and nobody can tell which. Copies of two variants cannot both be lying.

| Option | What a liar costs |
|---|---|
| End each turn after 10 s | 10 s for each of its standbys. |
| A variant's standbys go together, and their turn ends after 10 s | 10 s. |
| They go together, and turns pause only while two variants lack a copy | No wait is ever for it. |

**The choice** is the last (`warden/turn.go`). It keeps no state, so it works under an older leader. Monitors and gateways take their turns
first, and wait only for each other. On a busy machine all the turns took 11 to 13 s beside each of those liars. A liar does take away the
slack by which two honest variants' turns may overlap, which matters only where a store needs more than a second to open.

- **The price:** a program that is bad in every variant now reaches the standbys of two, where it reached one. It reaches no seat. One that is bad in a
  single variant reaches all its copies. So a program that has never run on a store no longer gets it condemned by crashing: three crashes used to count as damage.
- **A variant's own absence counts towards the pause.** Leaving it out would let a liar be patched even beside a second fault. But a bad
  program would then take every copy of two variants, and a cell of three would stop.
- Letting executors go beside the monitors was twice as quick, but the lead then changed hands in an upgrade that had already failed.
- A node that is down is said to have the key that its next start will get. An executor whose rebuild waits could otherwise bar `cert retire`.
- `deploy` goes on without one variant only if no working executor moves, since that one starts empty ([giving-up-a-copy](giving-up-a-copy.md)).
- The leader relieved one seat at a time, so a liar whose challengers never caught up held the other seats for 20 s. The next seat now begins after a second
  in any case. That took the honest nodes of a cell of three variants from 25 s to 6 s. Until the switch to rules 3 there is room for one challenger only, and the 20 s remain.

**What remains.** A seat that no standby can take, as when a liar of three variants keeps its own away, is restarted after 30 s. Only another such seat waits for it.
