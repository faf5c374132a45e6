# L14, S21, K17. A liar erased the evidence against it, and escaped quarantine

## How it showed

After one lie from a seat, its standbys had themselves condemned a hundred times. The lie had then left the history, and a second brought no quarantine.

## Cause

Strikes are read from the last 100 ejections, and the oldest always went first. A lie also counted only if its teller still had the seat when the proof came, so a liar could lie and exit.

## Fix

The history still holds 100, but spares each variant's latest two lies of each sort: from a seat or not, and with evidence or not. So only further lies of the same sort, by the same variant, push one out.
A false vote or reply counts as told from a seat if that incarnation's last ejection was from one.

A standby's false digest is still no strike. Rot in a store looks the same, and the one quarantine would go to an honest variant.

## Cost

The serial numbers in `status` can have gaps. No format changes. A monitor of the last release still drops the oldest, so the promise holds from when all are upgraded.

## Test

`TestALiarCannotEraseItsStrikes`, `TestNoNumberOfLaterEjectionsErasesAStrike` and `TestALiarThatExitsBeforeTheProofComesStillHasAStrike`.

## Attacked

Two ways round were found. A lie that doubted seats outvote brings only a dismissal, which is no strike, yet two such took a strike's protected place.
They are now a sort of their own (`TestNoLieThatIsNoStrikePushesAStrikeOut`).

**L14a.** A seat that said with its lie that it was stranded was condemned for that, and the proof was then dropped as out of date (`TestALiarThatGivesUpItsStoreBeforeTheProofComesStillHasAStrike`).
By reading, exiting as damaged does the same. The lie gets no wrong answer out, and costs the liar its seat, key and store. A fix must check a proof against a key that has been replaced,
and record it without ejecting the next incarnation. Two ways were weighed on paper, and neither was built.

| Option | Why not |
|---|---|
| Unseat one that says it has lost its store, and decommission it 2 s later | It would pass the test and leave the hole. In those seconds the liar signs a false digest as a standby, and is decommissioned for that. |
| Record the late proof as a second ejection of the old incarnation | An ejection is more than a strike. `canReplay` would drop the next incarnation as a replayer, and `noteSuspects` would change which stores are kept. A strike needs a record of its own, which the last release's monitors would not apply. |

**Its fix** is a third way. The late proof amends the ejection that decommissioned that incarnation: it gets the lie's reason and evidence, and so is a strike (`judge/strikes.go`, `seating/quarantine.go`).
No directive, suspect or dissent changes, so a monitor of 0.5.0 that passes it over lacks only the strike. The census keeps each executor's former key to check the proof.
`TestNoWayOfBeingDecommissionedFirstEscapesTheQuarantine` tries four ways round. A proof that comes two incarnations late is still dropped.

## Attacked

The latest fix was read by an independent tester, who found nothing.
