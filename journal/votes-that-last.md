# Equals do not overtake each other, and three votes must last

**The problem.** A cell of 150 million files ejected four healthy holders in 58 s, each for a successor that was as slow. After one kill, a challenger that lagged kept the seat
vacant for 6.7 s. After another, `restored_ms` said 411, though only two voted for the next 6.5 s. And `status` said that no seat voted whenever all lagged by 0.5 s.

[Keeping the pace](keeping-the-pace.md) seemed to have mended the first two. But its scripted executors did so many rounds a second, whatever the rounds held, so no test had a load
that falls. With executors that do so much *work* a second (`control/pace_test.go`), both came back. All figures here are from that scripted cell.

| History | Before | Now |
|---|---|---|
| Two variants do 40 to 75% of the load, which is lowered for 8 s whenever both lag; one minute | 5 ejections | none |
| Every copy of one variant does 75% of the load, in six bursts of 3 to 6 s | 6 ejections | none |
| A holder dies while its challenger lags, in the entry that fills another seat | three votes after 22.7 s | under 2 s |
| The same, while the challenger has not been heard for 0.3 s | 24.1 s | under 1 s |
| A successor is level once, and lags from 2 s to 10 s after the kill | `restored_ms` 105 | 9,955 |

## Overtaking

A holder was spared while its backlog grew *younger*. When the load falls, a backlog goes on ageing until its heavy rounds are done. The challenger has fewer of those, so it was level
first, and won. Lowering the load, which was meant to save the holder, thus ejected it.

- A holder now also gains if its backlog grows *lighter*, by a tenth of the work that arrives. It then does more work a second than its challenger has shown.
- A challenger that has lagged must be level for 0.5 s, which is the time that a holder needs to show a gain. It lags only after failing for 0.3 s, or one stall would lower the load and shelter a liar.
  This costs 0.5 s in one scripted case: 2.85 s against 2.35, with a challenger that loses 0.3 s once and never makes it up.
- The excuse belongs to the holder, and not only to the challenger that lagged, since a rival that is named after the load has fallen never lags.
- The excuse lasts 10 s, and no longer 20. A liar gets it only if an honest challenger really lags. Otherwise it is out within 5 s.

A holder that is under 4% too slow is still overtaken by its equal, once it has fallen 0.5 s behind. Within P5's 5 s it cannot be told from a liar that follows at a distance.
We thought of lowering the load as soon as the successor of a slow holder lags, and did not build it: after one honest ejection, a liar could throttle the cell again and again.

## A vacant seat

A challenger began again only in the very entry that emptied its seat, and lost the chance if that entry could not name it. Now it begins again whenever it is behind and was named before the vacancy.
One that was named for the vacancy does so only when it is 0.5 s further behind than when it started. A fixed time would restart for ever one whose start is slow. It keeps its overdue time, so a liar gains nothing.

## Restored

| Option | Why not, or why |
|---|---|
| Record the time only once it has lasted | A script that waits for three votes, and then reads `restored_ms`, would find none. |
| Take it back for any lapse within a fixed time | With 2 s it misses a successor at 85% of the load, which lapses after 3.3 s. With 5 s, a stall of 0.6 s can turn 0.4 s into a miss of P5. |
| **Take it back for any lapse within 1 s, or for lapses that outlast the good time, up to 10 s** | Chosen. After the first second, the good time that is charged is never more than the bad. |

Only the last was built. The lab applies the same rule to its own polls. The leader cannot know of faults, so it takes a holder that is not heard for a new one.
A new leader takes nothing back, and nor does one under rules 5.

## Voting

A seat voted only if it had matched a round that was committed in the last 0.5 s. In a cell with a longer queue none did, so `status` said `NO MAJORITY`, and the gateways failed their health checks
while they answered. A seat now votes if it has been matched in the last 0.5 s, on a round within 0.5 s of those that the cell is answering.

## On real processes

`leases` ran once on four cores at 8,000 operations a second, with ten kills and two lies. Three votes were back within 260 ms and lasted, and nobody else was ejected. The rated load has not been tried.
