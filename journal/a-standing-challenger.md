# Should the fourth variant always execute?

**The question.** A challenger starts cold, and must then vote for 1.5 s before it overtakes. One that always executes is warm and has had its trial, for a third more execution.

Both were built on [the same rules](seats-on-slow-machines.md). The standing challenger is commit 0dfe758b. It keeps one copy of the variant in reserve on a machine that seems sound, and lets that take any seat.

| | Cold | Standing |
|---|---|---|
| **One full cell on separate machines**, `leases`, one run each | | |
| Refused, and healthy executors ejected | none | none |
| A killed holder's successor is seated after | 116 and 168 ms | the same round |
| Cores of that standby | 0.53 | 2.56 |
| The leader sends | 100 MB/s | 118 MB/s |
| **The simulator**, the worst of three seeds, on an earlier commit of both | | |
| Without three votes, with a machine for each node | 1.6 s | 1.5 s |
| The same on three machines | 1.7 s | 2.5 s |
| The same beside a kill or a liar | 2.0 s | 3.7 s |
| Refused while each of three machines is slow in turn | 23,000 | 63,000 |
| Refused beside a liar that lags | 8,800 | none |

**Cold challengers stay.** A holder must be late for 2 s in any case, and a cold challenger's trial fits into that time. In the full cell a slowed seat's cold challenger was named after 0.8 s, and seated after 3.2.
With three machines the standing one shares a machine with a seat, so it is likely to be on the slow one in a third of the cases. A liar in reserve is also named again and again, and a fatal request reaches four variants.

The standing challenger was not tuned, so some of its losses on three machines could be mended. Its cores could not. The full cell's stores fitted in memory: with larger ones, warmth may count for more.
