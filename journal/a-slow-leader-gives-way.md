# A slow leader gives way

**The problem.** Followers lengthened their timeout to suit a leader that kept stalling, and slowness was no defect. All of the cell's deadlines are counted in that leader's ticks
([LIM1](bugs/LIM1-a-slow-leader-kept-the-lead.md)). At full size, a leader whose machine had lost 2.4 of 4 cores left 149,000 writes unknown.

## The measure

| Option | Verdict |
|---|---|
| The processor time that the kernel says was withheld | Not built. It misses a stop or a quota, and the simulator has none. |
| How late executors or gateways find the leader | Not built. A liar would have a say. |
| Each monitor's missed ticks in the last 2 s, less the longest stall | Chosen. Every way of not running shows there, and one pause does not. |

A monitor is slow if its figure is 0.5 s above that of any other that can vote. A ratio alone is noisy at both ends.

**A leader does more than a follower**, so with the same quota on every machine each leader would look slow, and the lead would go round for ever. A monitor that loses the lead while it is slow therefore goes on reporting that figure:
for 15 s, and four times as long each time that it recurs, up to an hour. One fixed long time was rejected, since two passing troubles would then pin the lead to the third machine.

## What was wrong at first

- **A slow link was left out.** In the simulator, a leader with a fiftieth of its uplink kept the lead and answered nothing for 15 s. Its headway still arrived, ever later. The figure now includes twice the wait for a majority's echoes.
  That is the age of the oldest ping without one, since by arithmetic the round trips of a growing queue would show it seconds later. An offer of the lead would wait in the same queue, so followers leave a leader whose echo is 0.5 s overdue.
  The same case now has no refusal, and a longest gap of 0.37 s, in four seeds.
- **A candidate gave up on a slow voter.** The pre-vote used up the election's time, so 3 of 20 simulated elections took two or three terms. The time now begins again with the vote, and all 20 took one.

The first candidate now stands one tick sooner, since the others keep its pre-vote. A hung disk had missed its limit of about 0.3 s in one simulated seed of 50 before these changes, and in two after them. It then missed it in none of 45.

## On real processes

One run each, on eight cores of a busy machine, at 20,000 a second unless stated.

| The leader | The lead | Refused or unknown |
|---|---|---|
| has a third of the processor time that it took, in slices of 1 ms | moved once | none |
| shares one core with two busy loops | stayed | none |
| shares one core with eight | moved once | none |
| is well, and the cell is offered 120,000 and answers 41% | stayed | the overload |

## A crowd that all share

The difference was thought to be small where all are slow, and it is not. On crowded cores the lead moved up to three times in 4 s, which failed a test of rotation.
These are single runs of a cell built with the race detector, at 500 a second for 25 s and its start, on four cores of a machine that had four to six runnable threads to a core anyway.

| Busy loops beside it | The leader's median | The better follower's | Moves of the lead | With the factor of eight |
|---|---|---|---|---|
| 0 | 1.26 s | 0.37 s | 9 | 0 |
| 4 | 1.18 s | 0.30 s | 6 | 1 |
| 16 | 1.45 s | 0.74 s | 7 | not run |
| 4, and no short slices | 1.48 s | 0.63 s | 5 | not run |

In the first three, the leader was 0.5 s above the better follower in 74% of 3,233 reviews. It was so far above twice that one's figure in 23%, above four times in 4%, and above eight times in 0.3%.
So while its leader reports 0.5 s or more, a follower reports eight times its own missed ticks, up to the leader's figure. In the one move that was left, the leader missed half of its ticks and the followers 3%.

A factor in the comparison itself was rejected. It multiplies the figures that are held too, so the lead settled later, and a monitor held to 0.5 s could relieve no leader.

**Costs.** A monitor that has recovered is passed over for 15 s. A leader that misses under a quarter of its ticks stays. So does one that misses half while each follower misses over 3%, and any while each misses a tenth. An executor's turn in a monitor's loop ends after 0.5 ms, so its messages cost no tick there. One that could starve the whole process would move the lead, as often as the holding allows.
