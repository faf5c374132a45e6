# Who gets a seat when a machine is slow

**The problem.** A slow machine cost more than a dead one. Its holder's challenger came from the same machine (LIM4), its seat was given back to it (LIM5), and executors that were paused alike ejected each other (LIM8).
In a full cell on shared hosts, a seat that could do three quarters of the load got no challenger for 38 s, since the brake kept it from falling behind.

## What changed

| Change | What it gained by itself |
|---|---|
| A machine on which every holder lags comes after the others. | With the next two, and the old brake: LIM4's 22,000 to 55,000 refusals became none, and LIM5 and LIM8 ended. These three were not measured apart on real cells. |
| A move that spreads the seats needs a trial of pace. | |
| A holder's lapses are excused as far as the other executors stall. | |
| The monitors time the wardens' reports. | A stuttering machine got its seat back only once it was well, 44 s later. Avoidance alone ends after 30 s. |
| A holder for which clients wait on a slow machine gives way to a challenger that has passed it, and that starts from its own checkpoint. | In the simulator, with each of three machines at a seventh in turn: 36,700 refusals became 32,700 at worst, and 5,000 in two seeds of three. |
| A monitor's missed ticks confirm its warden's lateness, and a machine that lags now ranks after one that did. | The worst seed: 32,700 became 5,100. |
| A machine on which another seat keeps up is not suspected. | With a lagging liar beside a slow machine: 9.6 s without three votes became 3.1. |
| A starved cell races a trailing holder on another machine at once, for 1.5 s. | With two seats a little too slow, the second moved 2 s after the first. It was never behind. |
| Two lagging seats on one machine show that it is slow, in a starved cell. | With the final brake and each machine at a third or a seventh in turn: no refusal in 10 runs. With only the race in its place, 9 had up to 44,000. |
| No rival comes from a machine that was too slow and has just been tried again. | With a lagging liar beside a slow machine, and a newer brake as well: 7.5 s without three votes became 4.7. |
| An overtaken holder keeps its process unless something that it owes stands still. | **Taken out.** One that withheld all its replies kept its process too, which `TestActiveIsReplaced` showed. So a holder that votes in time and owes something else is still restarted. |

Gone are the rules that called a machine slow by the variants of its ejections, the moves away from such a machine, the rule for holders that reopen, and the sign of two laggards for load control.
The aim of fewer constants was missed: six went and twelve came, five of them for the measuring, which did not exist.

## Measuring a machine

A warden stamps each report with the moment at which it was due. A monitor subtracts the quickest that it has seen ([since changed](bugs/TC5a-a-clock-made-a-machine-slow.md)), and takes the upper quartile of the last 16. That needs no new field, ignores distance and a single pause, and shows stutters, withheld cores and a queue on the way out.
A machine is slow at three times the median machine's delay, and 5 ms. The reports are 91 ms apart, so that a control group's period of 100 ms cannot hide between them.

| Rejected | Why |
|---|---|
| The executors' echoes, or how far their stores lag | A liar can make any machine that it runs on look slow. |
| A fixed piece of work in the warden | To show a third of the speed it must take milliseconds, which is 2% of a core on every idle machine. |
| The kernel's round trips | They showed withheld cores well, but a distant site would always look slow. |

**It is blind** to a processor that is shared in slices of about a millisecond, to a slow disk with no monitor on it, and to executors that are slowed by themselves. So nothing rests on it alone.
Such a machine loses its seat by lagging, and stays without one by failing its trials. But it may be the first to be tried for another machine's seat, which then gets a rival after 1 s.

## Wrong guesses

- That a slow seat is always behind. With two seats on the slow machine neither is, since a vote is due only once two variants have given it. That is the normal state of three machines after one has been slow.
- That the machine which was too slow a moment ago is as bad as the one which is now. Ranked alike, they once put all three seats on one machine.

## What remains

- **LIM4a.** Two slow seats hold the cell to their pace until one has moved. At a fiftieth of the speed, with the leader there too, up to 26,000 requests of 7,000 a second were refused, and 1,000 ended as unknown. With two machines that were a little too slow, up to 12,000 were refused.
  A liar that lags beside an unmeasured slow machine can also pass for a second slow seat, if its first challenger is there. That cost 7,700 refusals in one run of fifteen.
  A leader's machine that ran for a tenth to a twentieth of the time cost refusals in 4 real cells of 19, on a crowded host (TC3). The simulator refused nothing in 12 such runs at nine tenths of the rating, but a request waited up to 0.85 s, and the leader refuses at 0.8.
- **F2g.** To spare a holder for as long as it gains in a starved cell would shelter a liar for over 5 s, so that was not done.
- **J87 and J88** are [as they were](bugs/J80-slow-or-lying.md). A challenger that is 2% too slow loses 30 ms in its trial, which no margin can tell from noise.
- A race in a cell that does its rating is counted among the rotations, as before, since its loser was never late. One that is lost in a starved cell is an ejection.
