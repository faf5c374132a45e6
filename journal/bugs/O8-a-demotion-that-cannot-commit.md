# O8: a demotion that cannot commit shuts out a healthy majority

**How it showed.** One follower's disk hung. The other was cut off for 4 s and returned, and no write was confirmed again.

**Cause.** The hung follower answered heartbeats, so the other was demoted. A demotion holds at once, only the hung one can commit it, and no promotion follows a pending change.

**Fix.** This is only a part. A follower's answers count for nothing once its disk has taken a second, and nobody is demoted while both followers are silent.

**Cost.** A follower whose syncs take over a second is demoted.

**Test.** `sim.TestNoFollowerIsDemotedWhileTheOthersDiskHangs`, which fails without that rule.

**Still open.** If the disk hangs within the second before the demotion, all is as it was, though `status` now names the slow disk: `sim.TestADemotionThatCannotCommitShutsNobodyOut` is expected to fail.
A shorter wait would only narrow the gap. To close it, a pending demotion must be revocable, which changes the argument of `rejoin.Roster`.
A disk that hangs after the demotion is committed stops the cell too, as the loss of that monitor would.
