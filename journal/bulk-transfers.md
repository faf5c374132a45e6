# One budget for catching up

**The problem.** One machine of three missed 300,000 creates, and came back over links of 20 Mbit/s with 250 ms of queue. Its monitor and three executors fetched as fast as TCP let them.
Of 200 requests a second, 88% failed in the next 25 s, and the median wait rose from 2 ms to 2 s. With an empty disk 74% failed, although a resync had a window: that aims at half a second of queue.

**The design** (`core/bulk`). The leader measures, and every node that is behind follows the one signal.

- *Not a share that the leader hands out.* A liar would claim to be behind, and the leader cannot see how much of a share is used.
- *Not each node's own delay.* A source that dawdles looks like a queue. The leader takes the first echo from a machine, which neither a busy process nor a liar can make late.
- *A rate, and not a window.* A window keeps some queue by design, and the median wait is 2 ms. A part of 2 MiB alone takes 0.8 s on that link, so a request now names its size. Release 0.6.0 ignores that, and its parts are paid for afterwards.
- *One signal for the cell.* A site's link is shared by machines that have no monitor. The price is that one crowded machine slows transfers between others.

| On real processes, one run each | Median before | Median after | p90 | Failed |
|---|---|---|---|---|
| No budget | 2 ms | 2,009 | | 88% |
| Growth of 1% more at every review since the last cut, two runs | 2.4, 2.8 | 6.0, 3.6 | 85, 85 | none |
| A quick return to 70% of the rate that crowded the link, and slow growth beyond | 2.9 | 3.1 | 50 | none |
| That, with the three mends below and parts from 4 KiB, two runs | 4.5, 2.3 | 3.6, 2.9 | 22, 19 | none |
| The same on two cores, beside another cell | 9.1, 4.0 | 7.3, 8.1 | 40, 46 | none |
| With an empty disk, on four cores and on those two | 3.0, 4.4 | 3.5, 10.7 | 30, 70 | none |

The first growth crossed the link's rate at 20% a review, and so overshot every 2.5 s.

With an empty disk the p99 was still 0.4 and 0.9 s (see the leader's first second, below), and the resyncs stayed near their least rate.

**What went wrong.**

- Lateness was first measured from the least round trip. Then jitter, or the cell's own checkpoints, would count as a queue for ever, and hold a resync at 128 kB a second. It is now measured from the longest trip of the calmest recent second.
  In the model, transfers use 85% of a link beside bursts, and 74 to 81% of a quiet one.
- Probes were forgotten after 1.3 s. A longer queue then ended the signal, and the model's rates grew without end.
- A stall released several late probes at once. So a machine that stood still for 0.1 s in every 1.5 slowed resyncs between others: 62 MB took 6 s without it, and was at 71% after 60 s with it.
  Probes that come back within 20 ms of each other now count as one, and it takes 5 to 6.5 s.
- A follower was sent everything once nothing had been committed for 50 ms. A queue causes just that. Asking whether the other followers were still heard did not help, since the queue silences them too. One on another machine now waits 0.4 s.

**The price.** On links of 10 Gbit/s, with the whole cell on two cores, three resyncs of 600,000 files took 6.6 to 9.9 s, and 5.5 to 6.6 s without the budget. That is one run each, beside other work.
A budget needs 2 s to reach 100 MB a second, and a machine on which every process waits for a core looks like a queue.

**What stays.** A resync keeps its window for each source, which stops a link from breaking where the gauge sees nothing, and which only that source can shrink. A follower keeps its 100 MB a second, which spares the leader's loop and a shared disk.

**What went.** A resync halved its ranges at every checkpoint at which any work waited at the leader, and so did 320,000 files a second under load. It now gives way only if rounds also take 50 ms longer than the distance explains.
In the model it keeps over 200 MB a second in such a cell. That has not been measured at size.

## Hosts that stall their machines

On virtual machines whose hosts withheld 10 to 60% of some processors, a standby of 20 GB was rebuilt in each of twelve cells. Seven did 65 to 75 MB/s. The others did 40, 12, 11, 6 and 0.1, and one had nothing after 130 s.
The jitter changed from second to second, so the calmest second hid none of it, and two late probes in eight came all the time.

**This was BK1, and [a trial](#a-trial-tells-jitter-from-a-queue) now mends it.** The rule below did so first, and 4cfea61c has it. It was taken out, because it failed `TestAMachineThatReturnsOverASlowLinkAtMostDoublesTheMedianWait`: on one seed the median rose from 9 to 30 ms, where 13 is usual.
Fourteen other settings of it gave 20 to 31 ms, and all but two failed the test of jitter too. Only the change to a leader's first second was kept. With six seeds in place of three, that test also has three requests fail on the fourth, without the rule.

**The rule: a queue must stand out from the jitter.** "Now" in the rest of this section means with it. A stall makes one probe late between two prompt ones. A real queue drains over several (55, 50, 40, 45, 35, 30, 10 ms in one trace).
So the longest such lone delay of the last 4 s, up to 50 ms, is the path's jitter. Two of eight probes must be late by twice that, or a whole row by that much. Without jitter the rule is the old one.

The model stalls machines for 5 to 50 ms, for a share of the time that is drawn anew each second. The figures are shares of the unhindered rate, on a link of 125 MB/s and on one without a limit.

| Stalled | Before | With a stall's probes as one | Now |
|---|---|---|---|
| One machine, up to 30% | 4%, 0.1% | 3%, 0.1% | 89%, 87% |
| One, up to 60% | 1%, 0% | 1%, 0% | 98%, 83% |
| Eight, up to 10% | 1%, 0% | 1%, 0% | 111%, 90% |
| Eight, up to 80% | 1%, 0% | 1%, 0% | 104%, 81% |

Real processes as nine machines rebuilt 125 MB in 6.7 to 7.0 s. With one follower's machine stopped in that way for up to 60%, they had 4% after 40 s, and now take 6.1 and 6.7 s.
With all nine stopped for up to 30% they also had 4%, and now take 14 s; for up to 60%, 8.5 and 9.4 s. It has not been run on virtual machines again.

- *The least of three probes, with the largest fall between two as the jitter,* kept 85% or more. But it missed a resync's bursts, and a draining queue counted as jitter.
- *Any probe that is longer than both its neighbours as jitter* counted the resyncs' own bursts too. With an empty disk on 20 Mbit/s the median wait was 35 and 93 ms.
- *A leader's first second* set the usual trip. A monitor that returns empty brings a new term just as its machine's resyncs begin, so their queue could become the usual one.
  In three of six runs with an empty disk, under this rule and the earlier ones, 3 to 13% of requests failed. The first trip now stands for a second of its own, and none failed in three runs.
- *A debt* from a high rate has to be paid at the least while the signal lasts: 50 MB would stop a resync for 400 s. That may be the cell that copied nothing, but it was not reproduced.
  A cap of 5 s on debts (754f6df5, in place during these runs) was reverted, since it let the large parts of release 0.6.0 exceed the budget.
  A rebuild under stalls, in a cell that then lost a seat's machine and another copy while two more restarted, went at the least rate before, and now takes 9.5 s.

**The price.** Some of a resync's own bursts still pass for jitter. With an empty disk on 20 Mbit/s the median wait is 14 to 24 ms on shared cores, where it was 3.5 to 11.
Stalls of up to 100 ms on one machine cost the model at most 16%, but on all eight they leave 3 to 99%.

## A trial tells jitter from a queue

By their trips alone a stall and a burst look the same: a probe is late, and the next is prompt. Every rule on trips that forgave the one forgave the other. So the gauge now goes by cause.

Once it has seen a queue for 1.2 s in all, it holds the signal on for 3.5 s. After 1.5 s every budget is under a tenth of its rate, and a delay that comes and goes in the last 2 s is not ours.
Twice the longest is the jitter, which a queue then has to exceed. A trial that finds nothing new is followed by 30 s without one. Until the first trial the rule is the old one, so a returning machine's first seconds are as strict as ever.
Budgets already return quickly after a long spell, so neither they nor the view changed. Sixteen delayed probes in a row are a queue whatever the jitter, and only a machine with an honest node can teach any.

The model's shares of the unhindered rate in the first minute, on a link of 125 MB/s and on one without a limit:

| Stalled | Before | Learning at the least rate (b99d7178) | The trial, on the unlimited link | Over ten minutes, the worst of 20 seeds |
|---|---|---|---|---|
| One machine, up to 30% | 3%, 0.1% | 90%, 69% | 74% | 100%, 96% |
| Eight, up to 10% | 1%, 0% | 34%, 21% | 74% | 110%, 97% |
| Eight, up to 80% | 1%, 0% | 104%, 82% | 78% | 113%, 96% |

The first minute depends on the seed: of 320 runs the worst had 28%, and the next 53%. Pairs of stalls of 0.1 s, every 1.9 s, left 8% of the link, and now leave 66%.

Real processes as five machines on four cores rebuilt a standby of 300,000 files in 4.5 to 5 s. Beside a follower's machine that was stopped for up to 60% of the time, they had 18% after 40 s.
They now took 16.6 s when the stalls had just begun, and then 4.6 s. After that, pairs of stalls gave 5.0 s, and stalls of all five machines 4.7 s. That is one run each. It has not been run on virtual machines.
Pairs of stalls that had only just begun gave 39 s, probably for several trials and the slow growth after them.
With an empty disk on 20 Mbit/s the median wait went from 3 to 4 ms in two runs, and no request failed.

**What failed.**

- *Learning only while a budget that always wants more is at its least rate* (b99d7178) needs no trial. But mild jitter leaves the rate wandering far above that, and far below the link's.
- *Learning from any delay.* One pause of 0.3 s shows no queue, but as jitter it hid one. A lone delay now counts only up to 50 ms.
- *A trial's trips as usual ones* held a resync to 11% of a link. That showed how it had ever got further: its bursts became part of the usual trip, without end. After 15 minutes the model's median queue was 120 to 320 ms.
  Leaving those trips out gave 470 ms. They now count as 0.1 s longer than they were, which settles at 43 to 64% of a link, with a median queue of up to 30 ms.

**The price.** On a link that transfers really fill, trials take the model from 75 to 66%. Where stalls are rare but long, trials cost more than the false signals did: 47% for 66%, with a pair every 4 s.
The jitter is the cell's, so one stalling machine lets a queue of that length pass on another's link. Each new leader learns it again.

**What remains.**

- A resync's bursts use a sixth of a link in the first 90 s (BK1). To allow two fifths at once is to allow 0.1 s of queue four times a second. The mend is to spread a checkpoint's ranges over its period.
- With pauses of 0.6 s for two thirds of the time, the pause becomes the usual trip. The model, which has no windows, then queued for seconds.
- On seed 7 of the slow link's test the median wait goes from 1.4 to 3 or 4 ms, with the trial and without it. No request fails.

**Snapshots were free.** On seed 3 three requests failed. A follower's held answers all came at once, and Raft sent a snapshot for each: 130 of 7 kB, none of which the budget counted.
That queue stopped commits for 0.4 s, upon which the follower was sent everything. A snapshot is now paid for like missed entries, and none fails.
