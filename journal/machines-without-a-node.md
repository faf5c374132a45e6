# Machines without a node

**The problem.** Every warden links to the monitors of every cell, since a layout may move a node to it. It reported to each ten times a second, each answered, and the leader sent it twenty views.
So the cost grew with machines times cells. A run with no load showed it, in which most machines held one node of one cell:

| Each second | 2 cells, 32 machines | 12 cells, 168 machines |
|---|---|---|
| A leader | 2,300 packets, 4 MB | 7,500 packets, 16 MB, 0.7 cores and 1.0 in the virtual network |
| A follower | 1,200 packets | 3,800 packets, 0.5 cores |
| An executor's machine | 420 packets | 1,500 packets |

Under load that was two thirds of a leader's processor time, and it doubled the time of every hop.

**What was built.** Three parts, and no new field on the wire.

- A warden *rests* in a cell where its machine has no node: it reports every 1.5 s. It does not rest while its folder is ahead of the committed layout, while `deploy` proposes one, or while its last report has brought no view.
  So a move that `deploy` tells it of is learnt as soon as before, and any other within 1.5 s. It shows `deploy` a view for 1.5 s longer, since that is how a spare is known to hear the leader.
- The leader sends a warden that tells of no process a view only in answer to a report. A warden of 0.6.0 therefore gets ten a second, which is as fresh as it needs.
- A warden's link is pinged after 1.75 to 2 s without a word, not 0.25 to 0.5. Either end still closes it after 3 s, as in 0.6.0.

**Measured** on loopback and four cores: 4 cells on 20 machines, five to each cell, with no load, for 12 s. These are the 300 links between a warden and another cell's monitor. Each row is one run, and the packets are the kernel's count of segments with data.

| Each second, for one link | Packets from the warden | Packets to it | Bytes to it, from the leader; a follower |
|---|---|---|---|
| Before | 10.0 | 13.7, the mean of all five monitors | 8,100, the mean |
| After | 0.7 | 0.7 | 1,400; 34 |
| A warden of 0.6.0 and new monitors | 10.1 | 10.1 | 4,500, the mean |
| A new warden and monitors of 0.6.0 | 0.65 | 20 from the leader, 4 from a follower | 37,800; 118 |

The third row is the gain of the leader's part alone. The fourth is that of resting alone, and its 4 are the pings that the third part removes. No link was lost in any run.
The twenty wardens together took 0.94 cores before, and 0.55 after. The run on 168 machines was not repeated.

**Not built.**

- A view only when it has changed. `deploy`, that of 0.6.0 too, takes a recent view as the proof that a spare hears the leader. One view in 1.5 s is a thirtieth of what it was.
- No link at all. The warden would then depend on its folder to learn of a move, and could not offer a recovered cell its layout.

**What remains.** A cell without a leader still gets ten reports a second from every warden.
