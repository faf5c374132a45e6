# A challenger must keep the pace, and the judge remembers machines

**The problem.** On a machine that lost a quarter of its processor time, nine workloads had nine false ejections, and two healthy executors overtook each other again and again.
A challenger starts from a fresh checkpoint, so it is level once however slow it is, and being level for 0.5 s was all that [overtaking](overtaking.md) asked.
And a machine that could send only 3 Mbit/s caused five ejections in 45 s, since the seats were spread onto it again at once.

## The pace

| Rule | Why |
|---|---|
| A holder that still votes is overtaken only by a challenger that has voted for 1.5 s, and whose least lag in the last 0.3 s is within 50 ms of its least in all that time. | The least lag ignores stalls and distance. It rises only if the executor is slower than the others, by 4% or more. |
| A holder whose backlog is falling has 4 s from its first omission, or 20 s from when its challenger last lagged. | It is what an honest seat does after a stall. A liar can do it too, hence the limit, which is within P5. |
| A challenger that fails its trial gets a rival. | Or a liar's copy could shield a holder by lagging a little. |
| A challenger that is behind begins again when its seat falls vacant. | It need not work off a backlog that the other two have already answered. |

A holder that has cast no vote for 1.5 s is overtaken as before, and a vacant seat is filled as before.

| In the scripted cell of package `control` | Before | Now |
|---|---|---|
| Every copy of a variant does three rounds in four for 17 s, and then catches up | 7 ejections | none |
| One copy does, and its challenger is well | three votes after 2.05 s | 2.1 s |
| The slowest case of a liar, whose first challenger is mute for a time | 2.8 s | 3.8 s |

What failed:

- A longer trial alone [had been tried](starvation.md): 27 exchanges against 29. It asked only that the challenger be under 0.5 s behind.
- Comparing with the least lag of the whole tenure. A challenger that was level in a lull, and then followed steadily 0.3 s behind, never passed.
- Sparing a holder that catches up only in its first 4 s. When a starved cell recovered, the challenger was level first, and one healthy holder was still ejected.

## Machines

A machine is slow when holders of two variants were late there within ten minutes, or one was and the machine's monitor has a slow disk or its warden is not heard.
Its standbys are then named last, its holders make way, and an alarm names it. That lasts 30 s, and twice as long after each further ejection, up to 8 minutes.
It is all read from the ejections in the state, so it needs no new record and outlasts the leader.

With the 3 Mbit/s link there are now three ejections in 45 s, and 8 statuses of 75 lacked three votes, against 17 of 65 (one run).

The first version did nothing for a cell of three variants, where the spreading puts the same variant back each time: the simulator showed 8 ejections in 25 s.
One variant may not blame a machine. So a variant that has been late there twice is only no longer moved there to spread the seats, which makes that 3.

A monitor's round trip is no evidence, since a distant site would always look slow.

## On real processes

Four cores were offered 30,000 operations a second, which is more than they do, beside four programs that each took a core for half of the time, in bursts of up to a second.
One seat was killed in each run of 35 s. Three runs with these rules and three without had no false ejection, so this did not show a gain, and F1 stays open until it is tried at the rated load.
Three votes were back after 355, 356 and 498 ms, and after 338, 339 and 642 without. The six runs had one needless election, in which no outcome was unknown.
