# Electing a leader after the loss of a site

**The problem.** Five monitors stood in three sites, 30, 70 and 80 ms apart, and the leader's site was cut off. The three that were left each needed all three votes.
In five cuts on real processes nothing was answered for 0.54, 1.13, 1.54, 1.55 and 1.59 s. Simulated elections took two to six terms, and up to 2.8 s.

| Step | Result |
|---|---|
| The monitors that are still heard stand in turn, a round trip apart. A pre-vote that comes before a monitor's own timeout is kept, and answered then. Of two that stand together, one gives way. | 23 of 30 simulated elections still took two or three terms, and 0.48 to 0.74 s. |
| A campaign is left the round trips to the majority *that is still heard*. | 29 of 30 took one term, and 0.37 to 0.65 s. Real cuts cost 0.60 to 0.74 s, but 1.03 to 1.29 s if the client's gateway was lost too. |
| A client leaves a gateway that has not answered a ping, once another has passed its trial. | Eight real cuts took one term each, and cost 0.64 to 0.85 s. Nothing failed. |

**The wrong guess** was that rivals caused the extra terms. Most came from a candidate that gave up on itself: its distance to a majority still counted the neighbour that had gone with the leader, so it allowed 60 ms for what took 160.

**The client** moved only when its own gateway had taken twice as long as another. The other's trial had waited out the election, so the rule doubled the outage.

The limit for two seats that agree on nothing is now 0.7 s and two round trips. That has no measurement of its own.

**A find on the way.** With every log's sync at 300 ms, followers left a sound leader in one simulated run of 60, before these changes too. They allowed it two syncs, and a write that begins a new file takes two by itself. They now allow three.

**What is left.** A new leader spends one round trip on finding the end of a far follower's log. A site that is lost with two seats stops the cell until standbys have overtaken them, which took over 2 s in the simulator.
