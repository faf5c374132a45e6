# Replies that fill the links

## The problem

In [the run at full size](full-size.md) the reading back cost 23 healthy holders their seats. We had taken that for F2a, a holder too slow for the load. **It was not.**

- Twenty of the 23 *owed a reply*, and so were voting on time. Three owed a vote, and the hosts were withholding one and two cores of three from two of those.
- The twenty had 0.6 to 1.8 cores idle. Each seat sent about 45 to 135 MB a second, and the gateways' machines spent about two cores of five in the kernel.
- The small cells' leaders, which had sent 27 MB a second under the rated load, sent 36 to 98. They changed 14 times.

So the limit was the links to the gateways. The simulator got a speed for each connection, and showed the same ejection within 3 to 10 s in every one of 24 runs, even where the slowest link had 90% of the others' speed.

| Cause | Change |
|---|---|
| The leader's window goes by votes, which do not wait on those links. It grew to 300 to 700 pages, and a second or more of replies queued on each. Any difference between links then made half a second of lag. | A gateway with large replies keeps in flight what it has had answered in 0.1 s and two commits, or 1 MiB (`flow/queue.go`). The rest waits in the fair queue, or is refused. |
| Only the two fastest links set the pace, and a seat was spared reads only if its *votes* lagged. So the third link's queue grew without end. | A seat whose replies are queueing has its reads held back for up to 0.3 s, and is spared those that the others answer meanwhile (`Book.Clogged`). |
| The leader took a queue for a loss. It had every reply sent again on the same link, and through itself. The gateway then asked for relays of everything. | The gateway says that an omission is *queued* if the link carries large replies and has not broken. The leader asks for none of those again. |

None of these acts without a reply of 16 KiB. The simulator's clients never get one, and the traces of its seeds were the same before and after, in a sample of all four kinds of storm.

**A liar gains no throttle.** The first rule goes by the two fastest seats. The second gives it only what lagging with its votes did, and one batch of reads in sixteen is still spared nobody.
A queued omission counts against it as any other. `sim.TestAFloodOfPagesHidesNoLiar` has it overtaken within the 5 s.

## Measured

In `sim.TestAFloodOfPagesCostsTheSeatWithTheSlowestLinkNothing` one link has half the speed of the others. Each change is needed.

| | Seeds with an ejection, of 3 |
|---|---|
| All three | 0, with the faster links over 90% busy |
| Without the first | 3 |
| Without the second | 3 |
| Without the third | 2. In the other the leader relayed 236 MB in 5 s. |

With links of 5 and 20 MB a second, and the slowest at 90% or 50% or all drawn from 50 to 150%, 12 runs of 12 s ejected nobody. Nor did a pause of 0.3 s in a seat, the leader or the gateway, in 16 runs.

On real processes, `leases` sowed 4 million files and read them back. `tc` held each connection from an executor to a gateway to a speed drawn from 3 to 6 MB a second. The machine was busy.

| | Ejections | Challengers named | The reading back took |
|---|---|---|---|
| Before, twice | 9; 12 | 13; 16 | 16; 19 s |
| After, twice | 0; 0 | 0; 0 | 34; 36 s |

The old code was quicker there only because it sent the replies through the leader, whose links had no limit. The new time is what the limited links carry.

## Options

| Option | Why not |
|---|---|
| The executor does not repeat a large reply on the same link | Built first. One small reply that was repeated made the gateway ask for relays of all, and 19 runs of 24 still had an ejection. |
| Keep a read's place in the gateway's window until the third seat has answered | A liar that stays 0.4 s behind would throttle listings for good. |
| Spare a lagging seat at once, without waiting for the others' answer | If one of those then fails, the read has no majority. |
| A lagging seat sends only digests | It needs a new kind of ballot. It would be the better cure, since the third reply is only ever compared. |

The last three were weighed on paper.

## What remains

- **A link with a quarter of the others' speed still loses its seat**, to a challenger with a better one, in 3 runs of 4. It is given all the reads again each time that it has caught up.
- **So can a seat if a link breaks during such a flood** (F2h): 8 runs of 8. What was lost goes through the leader, and the gateway then asks for relays of everything for 2 s.
- A gateway that is over 0.1 s further from the seats than the monitors are from each other has only 1 MiB of large replies in flight. One connection had 2 MiB.
- A gateway learns that replies are large from the first of them, so J76 stands. F2a, F2b, J80 and J87 are about votes, and are unchanged.
