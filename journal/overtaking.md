# A live seat is overtaken, never evicted

The first judge ejected a late seat and hoped that the successor was better. Nine exemptions softened that guess. A liar that trickled
its votes hid behind them for good, and one slow round emptied every seat in turn. One rule replaces them: a holder loses its seat for
lateness only to a *challenger*, a standby that has executed beside it and is keeping up.

## The rules

A round is *settled* when two variants agree on it, holders or challengers. It is *due* from a challenger at once, and from a holder after as long again as those two took from its commit.
The other duties are due once two variants have delivered them ([duties](duties.md)), and never before the vote. An executor is *behind* while
something has been due from it for 0.5 s. The whole time of each such debt goes into its *arrears*, which otherwise fall at a tenth of that pace.
A challenger is *ready* when another variant has matched one of its votes and it is not behind.

| When | The entry |
|---|---|
| A holder is wrong, early or dead | ejects it. A dead challenger is only sent back. |
| A seat is vacant, its holder is behind, or it lacks a round while none has settled for 0.5 s | names a challenger. |
| No challenger is ready 1 s later | names a rival. The newer of the two gives way to an untried standby after 2 s, then 4 s, and so on. |
| A seat is vacant, and a challenger is ready | seats it. Its machine runs on. |
| A holder is behind with 2 s of arrears, and a ready challenger was proved 0.5 s ago | ejects the holder as late, and seats the challenger. |
| A holder is ordered to leave, and its successor is ready | exchanges them. |
| A holder has cast no vote for 5 s, has no challenger, and the other two settle rounds | ejects it as silent. |
| A challenger cannot get the checkpoint that it was to start from | has it replay from its own. That is the whole tie-break. |
| A seat has been in order for 10 s, or a challenger has been behind for 30 s | sends the challenger back. |

The variant longest without a finding is named first, and has a head start of 2.5 s, or a liar's own copy would succeed it whenever that was quicker.
While no round settles, a variant has one challenger at most, so a slow round reaches four standbys at most.

In a full cell a holder that still votes has a second more in the second and fifth rows, and a slow one may lose a race ([waiting for the slowest](waiting-for-the-slowest.md)).

## Options

| Option | Why not |
|---|---|
| Seating a successor before it has voted | It must then be timed and ejected. That caused both known false ejections. |
| No allowance for a slow round | A challenger that starts after it would overtake a healthy holder that is still in it. |
| Asking that a challenger be within 0.1 s | One at a site 60 ms away would never be, and the liar would stay. |
| Counting only the time beyond 0.5 s | A liar that pays every 0.6 s would last 18 s. It now lasts under 3 s. |
| A challenger for every round that is 0.5 s old | Admission lets the queue grow longer than that, so overload alone would set every standby to work. |
| Arrears kept by variant, and copied to the followers | A healthy successor would inherit them. A liar cannot cause an election, and one election costs 2 s more, which P5 allows. |
| A list of challengers beside the seats | As further places in the same list, they need no change in the host, the feed or an old gateway. |
| Restarting every holder that is overtaken | In ten starved minutes three to five were, and the pool was short each time. One that has voted in the last 1.5 s now keeps its process. The others may be hung, and restart. |
| Rebuilding an executor that answers no audits | Lateness would then destroy data on a guess. A holder is overtaken, and a standby raises an alarm. |

The first design was attacked on paper twice before it was built. The third to fifth rows come from the second attack.

## What was seen

| Scripted in the simulator, 12 seeds each | The old judge | Now |
|---|---|---|
| A successor is cut off from every holder of its checkpoint | ejected as late in 12 | it replays, and is seated |
| The leader and two seats stop hearing, and one of those seats is cut off both ways | no three votes in 5 s in 10 | passes |
| A seat's disk is lost while nobody leads | ejected long after its fault, while it still had no store | the same, and rightly: the oracle's limit was at fault, not the judge |

The five [long outages](long-outages.md#what-is-the-judges) from real processes are scripted too (`sim/outage_test.go`).
The oracle no longer excuses a `stranded` ejection by any past fault, but only by a lie, a harmed disk, an unfinished rebuild, or the loss or absence of every honest copy of the checkpoint that it needs. It counts no challenger's reply towards a majority, and demands two votes within 5 s even beside a liar.

Mistakes on the way:

- **A debt that cannot be paid.** A variant whose timers had been silent for a while owed those reports for good, and so did both its challengers. Three seeds in 700 never
  returned to three votes. A challenger now begins afresh after 30 s. With 10 s, an overloaded cell's slowest seat changed hands at that pace.
- The stricter oracle found an older fault. A new leader whose last news of a paused standby was stale took it to be beyond help, and forgot the checkpoints
  that it needed, so that it was rebuilt. A leader now keeps for an executor that it does not hear all that it inherited.
- The head start was first counted for each challenger, so a liar renewed it by claiming an older store and being named afresh. It is now the seat's.
- An executor that was not heard was taken to owe every audit. A leader that was itself cut off would have charged all three holders.
- Two of the model check's weakenings went unnoticed at first, because the lurching puppet also withheld its replies and was overtaken for that.

## What remains

- **It is not smaller, though the aim was half.** Without comments and blank lines, judging and seating proper went from 1,019 lines to about 1,180, and
  the whole, with checkpoints, commands and the census, from 1,749 to about 2,020. The exemptions are gone, but naming, rivalling and sending back challengers
  takes more than they did. The evidence, the copies, trimming and the spreading of seats were kept whole, since each keeps a promise.
- A fresh challenger has had no time to fall behind. So a holder that cannot keep a pace which admission does not [lower for it](waiting-for-the-slowest.md) is overtaken even by a copy that is just as slow. If no faster variant is left, that seat changes hands every few seconds.
- With three variants, a liar's seat can pass only to its own copies. A liar may stay under 0.5 s behind, or be behind a tenth of the time.
- A holder that says that its store lags has 60 s for an audit, since honest stores stall for many seconds under load.
- Losing two seats at once, with no warden left to say so, stops replies for about 3 s.
