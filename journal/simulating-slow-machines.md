# Simulating slow machines

## The problem

One slow machine cost a cell four fifths of its load, and no simulation had shown it. The simulator's events took no time, its ticks were never late,
and its storms ran five clients with one request each. `slow_writes` slowed one function of one executor, and left its monitor, gateway and warden sound.
The scripts that showed the bugs take a minute each on quiet cores, and no two runs are alike.

## What was built

| Question | Choice | Why |
|---|---|---|
| What is a share of a processor? | A duty: the site's threads run for a slice, and are then stopped. | One mechanism gives a share (slices of 0.3 to 2 ms) and a stutter (5 or 10 ms). The lab's `slow` does the same to real processes. |
| Is a stop a pause? | No. | The simulator breaks the links of a process that it finds paused for 3 s. One at a fiftieth is nearly always stopped, but its real pulses get through. |
| What takes time? | A burst, a message, a call at a gateway; a write or a read in a holder; a write's changes in a store. | The load then fills a known part of a holder, so the judge knows who cannot keep pace. |
| Which runs pay these costs? | Only the new cases. | The old seeds keep their draws. The traces of eight were compared, and are the same. |
| Does a false ejection end the run? | No, it is counted. | A table with every figure says more about a control loop than its first slip does. |
| How heavy is the load? | 7,000 a second, as in the scripts. | The brake had a least pace of 1,100 a second, which would hide most of a smaller load's refusals. |

The costs of an actor (10 µs a burst, 8 a message) are guesses, and were not fitted to a profile.

## What went wrong

- A read's time was first spent inside `PrepareReads`. That runs on goroutines of its own, which cannot wait in simulated time. Reads are now counted, and their job pays at its end.
- A run took 15 processor-seconds. Half of its own time was the oracle's opening a journal for each reply. These runs cut no power, so they leave that check to the storms. A run now takes about 5.
- The logs' segments of 8 KiB made a monitor keep 47 files after the load, which failed the check of a calm cell. These runs have segments of 1 MiB, and leave that check out too.
- The first table slowed any machine with a seat, and missed LIM4 at some seeds. That needs the machine which also has the variant in reserve, so it has cases of its own.
- The first table had only gross slowness. At full size the usual case was a seat at 70 to 85% of the load, beside a second that was a little slow. Those are the cases named `mild`.

## What it showed before the redesign

Of the first 69 cases at seeds 1 and 2, 53 runs of 138 failed.

| Bug | Case, seed | Toll |
|---|---|---|
| LIM1, LIM3 | `apart/leader-and-seat/stutter11`, 1 | 55,699 refused and 2,458 unknown |
| LIM2 | `three/leaders-machine/stutter21`, 1 | A lease 9.4 s late |
| LIM4 | `three/reserves-machine/cpu7`, 1 | 72,032 refused, and 15.4 s without three votes |
| LIM5 | `three/three-variants/cpu3`, 1 | Two seats given to the slow machine |
| LIM6 | `apart/standby-above-rating/cpu50`, 1 | 18,918 refused |
| LIM7 | `apart/follower-in-election/stutter21`, 1 | No answer for 3.5 s |
| LIM8 | `three/executors/paused-alike`, 1 | Five sound executors ejected in 25 s |
| New | `apart/leader/link50`, 1 | No answer for 15.4 s |

## What it showed during the redesign

The three new loops were swept together as they changed. These faults showed only there, and each was mended:

- A machine with stops of under 10 ms was not measured slow, so two seats there had no challenger for as long as it lasted.
- A lagging liar and the slow holder that it had overtaken counted as two witnesses of a full cell, which was then braked to a quarter of its load.
- A shortfall outlived the holders that had shown it.
- Both challengers for a slow machine's two seats were named on the machine that had the third.

With all three merged, 6 of 228 runs failed (76 cases, seeds 1 to 3), and then 1 of 76 at a new seed after the last of those changes.
What is left is LIM4a: two seats slow down together, in `three/moving/cpu50` and at some seeds of `apart/two-seats/mild-and-short`.
Ten cases that failed before the redesign are in `TestSlowMachines`. Under `go test` they take about 14 processor-seconds each on a busy machine.

## On real processes

The fault `slow` stops and continues processes by signals. A control group's quota would need root, and limits processor time and not speed, so a lightly loaded node would feel nothing.
Sleeps overrun by about a millisecond, which would turn a third into two fifths or more, so each stop is computed from how long the victims really ran.
On saturated cores the lab's own stalls still leave the victims more than their share.
