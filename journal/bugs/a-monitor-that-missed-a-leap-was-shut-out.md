# A monitor that missed a leap was taken for a former life

**Found by** `sim.TestOperatedSeeds`, in one seed of 640, once simulated monitors counted their missed ticks. No release had it.

**How it showed.** A monitor was cut off while a new leader leapt. It stayed out for good, with an alarm that its log was from before the cell began again.

**Cause.** A leap drops the earlier eras, and its own has the term before the leader's. A log that ended in that term, and earlier, seemed to be of a life that had ended before this one began.

**Fix.** After a leap, only a log that has reached the leap's own term can be of a former life.

**Test.** `state.TestALogThatMissedALeapIsOfNoFormerLife`.
