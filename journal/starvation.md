# Why a starved cell exchanged healthy seats

This was the first attempt. [A brake](waiting-for-the-slowest.md) has since replaced the room, the spells and the limits on a liar that are described here.

**The problem.** With all nodes on one core, healthy holders were overtaken, and the pool was short while each restarted. Part of the flood ended with an unknown outcome.
On three machines of one core each, ten minutes held 17 such exchanges, and 44 s without a reply. We had the leader print the gate's numbers ten times a second.

| What they showed | What was done |
|---|---|
| **Timers were decided again and again.** One fires every 500 ms until its decision is *executed*, but the tally forgot it when it was *proposed*. In a long queue the repeats lengthened the queue, and admission counts none of them. At bad moments over half of all decisions were void. | The tally keeps a timer until two seats have executed its decision. Of the first 260,000 decisions, 99 were then void, against 70,000. |
| A seat that caught up for a moment ended its spell of room, and had none for the next 0.3 s. | The rest comes once in 5 s. |
| After each exchange, seats moved to safer machines, and every holder that made way was restarted. | It keeps its process, as one does that is [merely slow](overtaking.md). |
| A starved holder that had been silent for 0.5 s was taken for hung, and restarted. | That now takes 1.5 s. An executor whose machine has not stopped a minute after it lost its seat ends itself. |

**Why a challenger beats an equal holder.** It starts from a fresh checkpoint, so it skips the backlog that made the holder late. That is on purpose: a successor must not meet the request
that felled the holder. To the judge, an honest holder with a backlog looks just like a liar that dawdles, so only admission can protect it, and only as far as a liar may throttle the cell.
A holder is therefore still overtaken if it cannot do the rated load that the other two can, or, in a slower cell, 35% of their pace. Expiries go on meanwhile, since they are not refused.

## What was seen

These are all the ten-minute runs, on idle machines of four cores, made before the change in the last row above.

| Run | Result |
|---|---|
| The test, starved | 3 of 3 passed, with no exchange. Unknown outcomes were 0, 0 and 0.3%. |
| The test, at twice the load | 1 of 1 passed. |
| Three machines of one core each | **Failed.** The longest gap was 0.95 s and nobody restarted. But 12 holders were overtaken, three-way voting was away for up to 16 s, and a standby fell out of the pool for lagging. |

With that change, four minutes of overload on three machines of four cores kept the pool full, and restarted nobody. That run **failed** too, since it overtook 3 healthy holders.

## What a liar can do to admission

Each of these was found by reading, and shown in a test without processes.

| Hole | Before | Now |
|---|---|---|
| The liar lags, so a distant seat becomes the second-fastest. The longer wait was taken for a full cell, for good. | 13% of a load below the rating was admitted. | Waits that remain while room is made count as distance, so the refusals end. |
| With three variants, the liar's own copies challenge it and never catch up. | An overloaded cell did 81% of its rating. | Successors may take a cell below its rating for 10 s, and a tenth of the time after that: at least 96%. |
| A store that returns from a cut refused writes above the rating. | It counted at once. | It counts once it has caught up. |

## What failed

- **Giving the gate the ticks that a starved leader misses.** Those ticks are up to eight times too long, and shorten when the load is cut, so 35% of a pace measured in them can be 75% by the clock.
  But by the clock the leader sees work done in lumps, and its samples ran from 1 to 250. Of three starved runs of 150 s, one overtook four holders, and two did a fraction of the usual work. It was taken out.
- A trial of 1.5 s for a challenger, in place of 0.5 s: 27 exchanges against 29.

## What remains

- **Unknown outcomes.** Of 15,050 that were traced, all but one were writes still in flight when the client's 4 s ran out. A caller may have 16,384 calls in a gateway, and more in its socket,
  and the limits on waiting count ticks that starvation stretches. The answer is true, but a refusal would be better. The client would have to limit what it has in flight by how long answers take.
- A liar can renew the first hole by keeping up for a while and lagging again, which costs a spell of 5 s each time.
- A liar that lags can hold an overloaded cell to 70% of its pace or to its rating, whichever is more. If the cell cannot do its rating, that is 35%. Honest starved seats need as much.
