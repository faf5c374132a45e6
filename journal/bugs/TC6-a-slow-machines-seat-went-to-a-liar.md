# TC6: a slow machine's seat went to the variant that had just lied

**Found by** independent testing of the core on 68d39290.

**How it showed.** A liar was caught beside a machine that stuttered. A copy of the liar's variant then overtook that machine's honest holder, and lied, which left one seat. Requests ended as `NO_MAJORITY`.

**Cause.** Variants rank by their latest trouble, and the slow holder's was later than the lie.

**Fix.** Lateness on a machine that is measured slow ranks a variant ahead of any with another finding. No executor has a say in that measure.

**Wrong at first.** It counted for nothing, so the holder's own variant tied with the one in reserve. Four simulated cases then gave seats to a slow machine, refused requests, or went 8 s without three votes.

**What remains (LIM4a).** From the liar's ejection until a seat is filled or moved, the slow seat is the second vote.
With the fix, the simulator still refuses 500 to 1,500 requests in five seeds of six, about 2 s after three votes are back (`sim.TestALieJustAfterASeatsMachineHasSlowedCostsNoRefusal`).
They are probably reads on which the liar and an honest holder differed, and which the slow one had not answered when it lost its seat. A gateway gives those up, and does not send them again. That was not traced.

**Test.** `control.TestASlowMachineDoesNotRankItsHoldersVariantBelowALiars` fails without the fix, in both orders of the faults.
