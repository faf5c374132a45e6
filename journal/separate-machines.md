# Judging faults on separate machines

**The problem.** On a cluster that it had not started, the lab knew of no fault, so it called no ejection false and only warned of a missed 5 s.
It printed "0 false" beside a false ejection. It could do no faults there at all.

| Option | Why not |
|---|---|
| A remote shell, or an agent on each machine that obeys the lab | It would run whatever is sent to it, and a cut or a starved machine would delay the faults themselves. |
| Plans that name their victims in advance | Most faults are meant for a role, such as the leader, and roles move. |
| A second judge that reads the nodes' logs | It would drift from the one that judges a local cell. |

**The choice.** Every machine plays its part of one fixed plan, and logs what it did ([LAB.md](../docs/developing/LAB.md#separate-machines)). Each draws a
victim from the status 300 ms ahead, by the plan's seed. The load records every status, and `judge` replays those and the logs through the code of a local run.
Three labs on one clock measured its offset from the cell's wall time within 17 ms of each other, against the 100 ms that are allowed.

## The faults that the judge was rewritten for

The cunning liars behave well as challengers and turn bad once seated. They take their rounds late, so all that they sign is true and their status is prompt.
The last release was tried with the same faults, once each, at 500 operations a second on a busy machine:

| Fault | The last release |
|---|---|
| A round of 30 s | 174 false ejections in two minutes. |
| 17 ruses | 10 kept the seat until the test gave up after 30 s. The other 7 lost it in 2.3 to 4.3 s. |
| A liar beside distant standbys, and a lying challenger | Both kept the seat. |

Attacking the new judge found these, which were then mended:

- A liar that answered only through the leader kept its seat by breaking its links each second, by keeping them down, or by using them once in 2 s. An honest seat's hang then stopped replies for 2.2 s.
- A silent liar beside a dead seat held up a restart of the monitors for 11.8 s. It now takes under a second, but still 10 s if their machines restart too.
- Starvation let a restarted node escape to all the cores, so a starved cell recovered once every executor had been restarted. That was the lab's own error.

## What was measured

*Apart* is `plan`, `inject` and `judge` on three virtual machines of 4 cores, with the load on a fourth: 100,000 files, at 10,000 operations a second
in one run and 20,000 in the others. Their network is tunnelled, and the cuts and hung disks are the lab's own.
*Together* is the tests with `-soak` on an idle machine of 8 cores, at 10,000 a second. Every run is counted. The code changed between runs; the times in the last column are from the last.
**None of this is at the rated load, or on large state.**

| Fault | Apart | Together |
|---|---|---|
| A round of 30 s | 3 of 3: no ejection, and three votes within 0.4 s of its end | 3 of 3 |
| A lying variant | 2 of 2, with nine ruses each: three honest votes in 3.9 s at most | 63 of 63, with three tries each. The 22 ruses of the last run took 2.0 to 2.9 s. |
| It is the challenger, or the honest ones are distant | | 15 of 15: 2.1 to 4.1 s |
| It obstructs an election | | 11 of 11: a write within 0.15 s, or 1 s if all monitors restart |
| It obstructs an upgrade or new keys | | 14 of 14: 12 to 14 s for all the turns |
| It stays within the rules, and an honest seat hangs | | 12 of 13; the failure is the first finding above. Gaps were at most 0.52 s, and expiries up to 2 s late. |
| A half-broken leader | 3 of 3, with four faults each: gaps of at most 0.62 s | 42 of 42: gaps of at most 0.69 s. `status` said "healthy" for at most 0.63 s without replies. |
| A machine lost, and then restarts | 3 of 3: gaps of at most 1.4 s | 3 of 3: 1.5 s |
| A machine does not boot after a power cut | | 6 of 6 |
| A site returns | 3 of 3, with no error | 4 of 4 |
| 100 ms each way between monitors | | 3 of 3: leases of 2 s lasted 2.49 to 2.51 s |
| Random faults for two minutes, at 3,000 a second | 3 of 3, with no false ejection | |
| Starved for ten minutes | **0 of 3** | 3 of 3 |
| Overloaded for ten minutes | **0 of 5** | 2 of 3; the failure came before admission left the slowest seat room |

**The last two rows failed apart.** No seat was empty, nobody was rebuilt and no answer was wrong, but healthy holders were overtaken and the pool was not always full.
The cell did 50,000 to 66,000 of the 160,000 operations a second that were offered, which is nearer three times its capacity than two. The starved cell was offered 30,000, with one core a machine.

| Code | Overtaken when overloaded | When starved |
|---|---|---|
| Admission by measured work | 72 | 10, with a gap of 17 s in replies, until every executor had escaped |
| It leaves the slowest seat room | 44 | 17, with a gap of 45 s |
| A slow holder keeps its process | 39 and 95 | 30, with a gap of 32 s |
| A challenger must also keep up for 1.5 s (not kept) | 43 | |
| A timer is decided once ([starvation](starvation.md)) | 3 in four minutes, at 74,000 a second, with a full pool | 12, with a gap of 0.95 s and no restart; a standby fell behind |

[Waiting for the slowest](waiting-for-the-slowest.md) says what has been done about that, and has later runs. `TestTheHeaviestNameIsRefusedFirst` also failed both its long runs, on the code of the first two rows: about 3% of the light names' writes were refused.

In the simulator, `--ruses` failed 2 of its first 420 seeds. One was a debt that could never be paid ([overtaking](overtaking.md)). In the other an honest holder that was cut off from
one gateway was overtaken, which is now the rule ([duties](duties.md)).
