# After an overload, and a seat that is slow

## The queue outlasted the overload

The gate admits work until the second-fastest seat is 700 ms behind, so that a pause costs time and no refusals. Under a lasting overload
that had two bad effects. It judged by the age of the oldest round, which falls only once the queue has drained, so `ingest` on a machine too slow
for it swung every four seconds between admitting everything and refusing most. And when the overload ended, a full queue was left to a cell with little to spare.

A long queue is worth having only while it spares somebody a refusal. So from the first refusal until 200 ms have passed without one, the queue is held to 100 ms of the rated load.

The first version held it to what the seats had *done* in the last 150 ms, which needs no rating. It was thrown away on paper: where a round takes longer than
that by itself, as on slow disks, each round trip shrinks the window, and the refusals never end.

The limit has since become a measured one ([admission](admission.md)).

Part of the slow recovery was not the service's. The generator went on sending its own backlog ([load-generator](load-generator.md)).

## Healthy seats were replaced as slow

A seat that advances but falls 2 s behind was replaced by its own variant. That ejected healthy executors at 83 million files, with the state beyond
memory, and late in an hour's run on crowded machines, where the successors took 4 to 19 s to vote because they were colder.

Replacing such a seat buys little safety. A hostile variant is in the successor too, and may then be slow for the minute that must pass before the
next replacement. It helps only when the trouble is that copy's own, such as its disk. So the alarm is still raised at 2 s, but a seat that keeps half its
peers' pace has ten seconds more, and one that gains a tenth of a second each second stays. A silent seat, or one that only trickles, goes as before.

The price is that a liar can be more than 2 s behind for ten seconds, and longer while it gains. The other two answer meanwhile.

**Gaining in time was not enough.** With 110 million files and 3 GB of memory, 30 s of overload left one seat 10 or 19 s behind, and in two runs of four it was
ejected ten seconds after the load had *stopped*. It was clearing the overload's full rounds at under half the pace at which they had come, so its oldest round still
grew older. Now a seat also stays while it clears a hundredth of its largest arrears, in cost, each second. The transcript that shows this fails without the
change. Three more runs ejected nobody, but prove little: no seat fell more than 5 s behind. The price is two-way voting for as long as the seat needs, up to 100 s, where
the ejections had restored three within 71 ms.
