# The successor comes first

**The problem.** In an overloaded cell three votes took up to 5.7 s to return, and 15.8 s in one earlier run. The logs showed three replays beginning 25 to 110 ms after the successor was seated,
and the ejected executor opening its store beside them. Replays did wait for three votes. But a successor starts from a fresh checkpoint, so it votes at once, while it is still cold, and falls behind afterwards.

**The design.** One flag in the view, `successor_first`, is set for a second after a holder is ejected. Replays of undisputed rounds, resyncs' ranges and wardens' restarts all go by it.

- It is set only in a cell that uses half of its capacity. In any other, waiting would only keep the pool short for longer.
- It falls when the successor is not heard, or the two other seats stop agreeing, since the work that waits may then be needed.
- A warden sees a holder die before the leader does. So it also waits while the view still shows that instance in its seat, but never on a view that is 0.3 s old.
- Disputed rounds are not held back by it, so they lose none of the time in which they can be replayed.
- A liar gains a second's delay of those three for each seat that it loses.

**Measured** on 32 quiet cores, alternately, with one run for each figure. A holder was cut off for 4 s, then one lied, and then one was killed. The change of [J86](bugs/J86-a-starved-gateway.md) was in the same build.

| | Longest time without three votes, before | After | Answers a second, before | After |
|---|---|---|---|---|
| `rearrange` at 130,000 a second | 5.7 s | 3.1 s | 87,800 | 82,700 |
| The same, with another seed | 4.8 s | 3.3 s | 83,300 | 82,200 |
| `deposit` at 170,000 | 3.4 s | 2.2 s | 108,100 | 110,400 |

No healthy executor was ejected in any. Each time after the change is that of the partition, of which 2 s are the wait for a holder that may only be paused. After the kill, the successor was seated in 1.0, 0.2 and 0.7 s before, and in 0.3, 0.2 and 0.4 s after.
The three kinds of work were not measured apart. On `rearrange` the generator could not keep up, and its median lag was longer after the change: 6.8 and 7.1 s, against 5.2 and 4.7. That was not traced.

**Weighed on paper.** An executor could wait for a view before it opens its store, but that would delay every start. Lower priority for standbys had already been tried, and lengthened the tail.

**What remains.** A successor of the ejected variant that cannot do the load is still not waited for (F1, J80), and a slow holder can still be overtaken (F2a, F2b). [J80's entry](bugs/J80-slow-or-lying.md) says why no rule of the leader's can mend those.
While a holder of an overloaded cell is cut off, the cell waits for it, and answered as few as 3,000 calls in one second.
