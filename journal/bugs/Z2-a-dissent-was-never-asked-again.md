# Z2: a dissent was never asked again

**Found by** independent testing of the core on 5b613b91.

**How it showed.** A liar's standbys gave false replays while a machine was off for 45 s. They stayed frozen after its return, until an order.

**Cause.** A replay lapsed after 30 s for good, the log was then trimmed, and the returning copies ran past the rounds that only they could check. No rule rebuilt a replayer.

**Fix.** Four parts.

- A dissent that needs proof keeps the log ([J9](J9-a-dissent-outlives-the-log.md)). A copy that was away is held at its base, and replays before it gets a seat, unless the cell cannot serve without it. It is asked three times at most, since the replay may be what ends it.
- A replayer that is shown wrong is decommissioned. One that nobody can judge gets a dissent of its own, in the form of an outvoted seat's, so monitors of 0.5.0 keep its store too.
- The contradictions of a variant add up. Once those who gave other answers are of three variants, or two copies each of two, one rotten copy and one liar cannot be all of them.
- A false digest beside the true vote contradicts itself, and needs no proof.

**Cost.** A returning copy is current later by the time of its replay, or by 30 s if it is a liar's and gives none. A vacant seat waits for that if it has no other candidate.

**Test.** `control/recall_test.go`.

**The simulator** had an operator who knew the liar, and gave 8 orders in 200 storms. With the first two parts and no operator, 3 storms of 100 did not heal, and with the third, 3 of 240. The last part came from those.
Its operator now knows only the view, waits until every node is back, and fails the run if the alarm names an honest executor.

**Wrong guesses.** The model check found a sound store deleted. When a seat crashed, both others counted as witnesses before they had voted, and one was then outvoted. That had only ended one dissent of two, but now had
sound replayers judged. A witness must now have matched, and no replayer is judged, nor any sum drawn, while a second variant disputes the seats.
A replayer that is needed in a seat was to settle an outvoted seat's dissent by its votes. The model check refuted that too: two sound challengers match each other. It was taken out.
At first a copy was recalled only once it was whole. A store that a crash has torn beyond the base never is while it is held there.

## What remains (Z2a)

If no copy from before the lie is left, and the liar tells no other, the alarm and the old store stay until an order. That is so in a pool without standbys, when the replayers were needed in seats, or when the log ran out of room.
The liar is rebuilt and three seats vote, unless its disk has no room for a second store. The monitors have then seen just what a rotten seat and a liar would show them beside a sound third, so to end it alone would delete what may be the only sound store.
`control.TestALieThatNoCopyCanReplayNeedsNoOperator` is expected to fail.

## Attacked

A rotten seat and a liar, beside a lost disk, got the sound store deleted in two ways: [RV1](RV1-a-rotten-seat-discredited-its-fellow.md) and [RV2](RV2-a-removed-executor-in-a-dissent.md).
False replays during a rolling upgrade from 0.5.0 lost nothing. A leader of that release recalls nobody, so the alarm stays, and the first new leader rebuilds the replayers.
