# F1: three votes took over 5 s when the successor could not do the load

**Found** by the benchmark on a deep tree (5.6 s), and by independent checks on a machine that was short of processor time (K12, K13). J83 lists more such times.

**Cause.** A successor starts from a fresh checkpoint, so it is level once, takes the seat, and then falls behind. Within the rating the cell lowered its load only once a
challenger had been named against it and had failed a trial of 1.5 s. By then the successor owed seconds of work. The simulator shows this. That the real runs went the same way is inferred.

**Fix.** From 1 s after the fault until 12 s after the ejection, the cell waits for a successor that has fallen behind, if its variant is not the ejected one's (`judge/succession.go`).
The floor is most of the successor's pace, and at least a quarter of the rating, on the loan that overloads use. The wait ends half a second after the successor has caught up.

A simulated cell of four variants, rated for 10,000, is offered 8,000 a second and loses a seat. Each row is one seed.

| A write takes every standby | Three votes are back, before | After |
|---|---|---|
| 280 µs | 5.4 s | 3.5 s, with a lapse from 6.7 to 7.9 s |
| 330 µs | 4.9 s | 2.6 s |
| 400 µs | 5.2 s | 2.6 s |
| 500 µs | 6.7 s | 3.8 s |
| 650 µs | 15.6 s | 4.8 s |

To begin after 1.5 s gave 4.3 and 6.3 s in the last two rows.

**Cost.** Refusals begin sooner. Over 18 s their number was between 20% lower and 9% higher. A liar cannot bring the wait about alone.
If it succeeds an honest holder that failed, it can hold the heaviest names to a quarter of the rating for those 12 s, if the loan lasts.

**What remains.** No real run at the rated load has been made since, so F1 stays open.

- A successor of the ejected variant is not waited for, or a liar could exit and then dawdle. In a cell of three variants that is every successor.
- A load under a quarter of the rating is not lowered by this rule.
- A successor that is still too slow after 12 s falls behind again, for 1 to 4 s in these runs, until [the other signs](../a-rating-that-is-too-high.md) show.
- J83's overlapping faults and lying reserve are unchanged.

**Test.** `sim.TestThreeVoteSoonThoughEverySuccessorIsTooColdForTheLoad` fails without the fix, at 6.6 s. `control.TestOnlyAnotherVariantsSuccessorIsWaitedForAndNotForLong` and `flow`'s `successor_test.go` bound a liar.

**Attacked.** Real cells rated for 3,000 were offered 2,200 a second, and a seat was killed. Nothing was refused, and three voted again in 28 ms.
In two more runs the successor was then paused for 220 ms of every 230. Less load cannot help such a one, but the cell waited for it: requests took up to 0.5 and 1.2 s, and none was refused.
It was overtaken no sooner than under 0.5.0, where clients did not wait for it. A successor with slow syncs was not tried.
