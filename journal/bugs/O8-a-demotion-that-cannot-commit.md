# O8: a demotion that could not commit shut out a healthy majority

**How it showed.** One follower's disk hung. The other was cut off for 4 s and returned, and no write was confirmed again.

**Cause.** The hung follower answered heartbeats, so the other was demoted. A demotion holds at once, only the hung one can commit it, and no promotion follows a pending change.

**Fix.** A follower's answers count for nothing once its disk has taken a second, and nobody is demoted while both followers are silent. That left the second before a demotion.
So a leader now withdraws its own demotion if the monitor returns while it is pending. The withdrawal is a promotion of nobody, and holds at once.

Only a marker lets one monitor vouch for another, and that leader has proposed none. The slow follower may hold the demotion without the withdrawal, and later lead and propose a marker.
But it does not count the demoted monitor, so it needs the first leader's vote, and then has all that this one committed. If that one has lost its disk, it has asked both peers.

**Cost.** A follower whose syncs take over a second is demoted. The entry is new, but the last release reads it the same way, and proposes its markers by the same rule.

**Test.** `sim.TestNoFollowerIsDemotedWhileTheOthersDiskHangs` and `sim.TestADemotionThatCannotCommitShutsNobodyOut`. The models named `withdrawing` begin with the demotion on the slow follower's disk,
and lose an entry if a marker may be withdrawn too.

**What remains.** A disk that hangs after the demotion is committed stops the cell, as the loss of that monitor would. So does the loss of the leader's term before it has withdrawn.

**Attacked.** A second reader went through the logs that a withdrawal can leave, by reading. One is new: the demoted monitor can now hold its own demotion without the withdrawal, and be elected.
It then proposes its promotion and never a marker, since it is never absent to itself, and every majority is still two of three.
The code that reads, applies and shows a change is that of the last release, to which a promotion of nobody is the state of a new log. No cell of mixed releases was run through a withdrawal.
The loss of the term is O8a, and `sim.TestADemotionThatOutlivesItsTermShutsNobodyOut` is expected to fail. The restarted leader does not count the demoted monitor, so it cannot be elected to withdraw anything. No fix was tried.
