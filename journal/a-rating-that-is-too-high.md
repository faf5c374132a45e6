# A rating that is too high

**The problem.** A cell's capacity falls as it gains files, and `deploy` can guess three times too much. With 150 million files the release ejected healthy executors eight times, and swung between 8,000 and 77,000 answers a second.
[The flow controller](one-flow-controller.md) already had a *shortfall*: once two variants show that the cell cannot do its rating, it waits for its slowest seat. Nobody had run that with the real judge while the capacity drifted.

## What the runs showed

| Seen | Cause | Change |
|---|---|---|
| A real cell's answers halved for a second, at intervals that doubled up to 8 s. | Each shortfall ended, however many signs had come since. It ended with 0.3 s in which the seats went in lockstep. | Every sign renews it. That rest is gone. |
| The load swung about every 2 s between the pace of the two fastest and far below the slowest's. | The slowest's allowance was added to what the fastest had in hand. So it shrank while work was held back, and grew with the burst that followed. | The allowance is by its own pace, and less if it always lags. |
| Any lag over 0.2 s cut the load to a quarter. | The floor had one level. | It gets three quarters of its own pace, and less the further it is behind, down to that quarter. |
| Two variants' lag was forgotten 0.4 s after holding work back had ended it. | | It is believed for 8 s from its start, on the loan. A review showed that without that charge a liar could wait for each hiccup of its challenger, and never earn the time back. The simulated runs below are the same with it, and the real ones were made before it. |
| **A liar could keep a shortfall alive** after the cell had recovered, by trailing in fits: 26 of 240 rhythms outlasted 12 s. | A window that it had kept small was full for a moment whenever it let go. | A sign counts only while nothing is held back and the seats are not speeding up: none of 240. |

## In the simulator

The cell is rated for 10,000 a second and offered 4,000, and its writes grow costlier for up to 30 s, until it can do 1,600 to 3,400. It has four variants. Each row is three seeds of 50 s.
The figures are the answers in each of the last 35 seconds, in percent of what the slowest holder's writes allow: the mean, and the standard deviation. The first seed has slow rounds, which take about a tenth.

| Variants | Before | After |
|---|---|---|
| Equal | 89, 95, 96; ±2, 2, 2 | 89, 95, 96; ±2, 1, 2 |
| A holder and the reserve a quarter slower | 92, 97, 96; ±9, 7, 12 | 92, 96, 96; ±9, 7, 5 |
| That, but the two fastest can still do the load | 94, 98, 98; ±9, 8, 7 | 91, 97, 97; ±6, 5, 5 |
| Spread over a quarter, with a holder the slowest | 93, 97, 96; ±12, 9, 7 | 92, 97, 97; ±9, 7, 6 |
| A quarter apart, and every node paused for 250 ms in each second | 94, 99, 98; ±17, 13, 12 | 93, 98, 98; ±8, 13, 11 |

The worst of those seconds rose from 55 to 67%, at a cost of up to 3% of the mean. When the cell first finds that it is short, one second still falls to between 30 and 50%, while the holder catches up.
With those pauses and a load at the very limit of the slower variants, one seed of three now refuses 2.7%, where it refused nothing.

**The ejections were the judge's to mend, and not the floor's.** There were 8 in these runs, all just as the load was first lowered, and 8 with the first changes here. With [a holder's gain counted in work](votes-that-last.md) there are none, in either column.

## On real processes

`leases` with 100,000 files, rated for 240,000 and offered 80,000, on four cores that the generator shared, on a busy machine. Runs alternated, and nobody was ejected in any. The cores were 97 to 98% busy.

| | Answers a second, over 24 s | Standard deviation | Worst second |
|---|---|---|---|
| Before | 37,800; 30,800; 38,500 | 23, 26, 22% | 13,700; 15,000; 15,900 |
| After | 31,400; 36,600; 40,900 | 16, 20, 25% | 23,000; 23,900; 18,400 |

So only the worst second is shown to gain. In the dips that were traced, one seat really did a third to a half of its usual work for a second.

## What failed, and each step by itself

- **Renewing the shortfall and easing the floor, alone,** made the simulated cell no steadier: 58 seconds under 80% in 18 runs, against 38.
- **An allowance of a fixed 0.25 s at the slowest's pace** did no better (67, with the mended judge from here on). That pace includes reads that other seats answer, so the allowance was twice as long as meant, and the 0.2 s limit on its debts did the steering, too late. Taking twice its mean lag off the allowance gave 45, of which about half are the first fall.
- **Tapering the allowance as a shortfall ends** was not needed once the steady lag was short.
- **Easing by the age of the debt alone** left a seat of half the others' speed 0.52 s behind in a tiny cell. Its arrears in work show sooner.
- **F4:** a full window of one delay and 50 ms cut the wait at a delay of 0.4 s from 1.07 to 0.72 s, and smaller refills to 0.67 s. The limit is 0.6 s, and such a window has no slack for jitter, so it was not kept.

## What remains

- One slow holder is no evidence. If the variant in reserve can do the load, the holder is overtaken (F2a, F2b). To wait for it would let a liar have the rated load refused.
- A cell of three variants has no reserve to bear a slow holder out. While the other two can do the load, that holder falls ever further behind.
- F2d is unchanged, at 2.3 s. Its holder can do a third of the others' pace and the floor is a quarter, so it catches up slowly.
