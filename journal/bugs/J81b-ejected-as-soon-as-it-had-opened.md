# J81b: holders were ejected as soon as they had opened their stores

**Found by** independent testing of [twelve cells at full size](../twelve-cells-through-faults.md) on 68d39290. No release had this cause.

**How it showed.** Sixteen healthy holders were ejected as late after three power cuts of every server. The monitors' logs kept eleven of those.
Ten came within 0.4 s **after** the holder's `store opened`, and each of the ten was then restarted, and opened its store again for 4 to 9 s.

**Cause.** A holder's lapse is excused while it says that it is opening. The excuse ended with that word, when the holder had yet to replay all that it had missed, and had been silent for long enough to count as hung.
[J81](J81-stores-that-open-slowly.md)'s test missed it, since its executors catch up in no time.

**Fix.** The excuse, and the sparing of the process, last while the holder gains on its backlog, and for 2 s beyond that or the opening (`Standing.Reopens`). The bound is the same as before: three times the others' stalls.
So a liar gains nothing that it could not have by saying that it is still opening.

| Also considered | Why not |
|---|---|
| A fixed 4 s after the opening | Tried. It cut off a holder that was catching up, and kept one that was not for 2 s longer. |
| No excuse while the cell has no majority, or none beyond 4 s | Either ejects healthy holders, which J81's test forbids. |
| To seat the quickest three afresh, and not call that an ejection | Every loss of a seat is counted. |

**Cost.** The third vote returns when the holder has caught up, where it used to return when the holder had opened. One that does not gain is replaced 2 s later than before.

**The eleventh** "held the cell up from a slow machine" while it was opening. Why its machine counted as slow is not known. It kept its process.

**What remains (J81a).** Only holders answer, so a cell with two that open late waits for one of them. That was the 4 s without an answer. To end it takes an ejection.

**Test.** `control.TestAHolderThatHasOpenedItsStoreHasTimeToReplay` and `TestAHolderThatHasOpenedItsStoreAndDoesNotCatchUpLosesItsSeat` fail without the fix. No real store was tried.
