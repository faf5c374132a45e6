# Ordering, reads and retries

**The problem.** Reads must see every acknowledged write (P3) and be voted on, so three executors must answer
each from the same state. They are up to 81% of the load.

**Reads.** A leader's lease would need a clock, and Raft's ReadIndex gives a lower bound on the state where the
voter needs an exact one. So a read bundle rides on a round, and is answered at that round's end. The log holds
only its digest; the calls go from the leader to the seats beside it. A read therefore costs a commit: 3.5 ms
against 3.7 ms for a write, for a lone client on machines 1 ms apart.

**A lagging seat is spared the reads.** At first every seat was sent every round with its reads at once. On a
busy machine the slowest variant fell 2 s behind in a burst of listings and was ejected as late, twice in the
first run of `leases` at a tenth of the scale. Now a seat 40 ms behind its peers gets only rounds that they have
settled, without the reads, which two variants have answered already. It votes on every write as before. If
the other two stop settling for 10 ms it is sent everything again, and gateways that miss its ballots send
probes, which it must answer in full. After a 300 ms pause at the rated load a seat is level again in about
0.2 s. On one 32-core machine, three alternating runs each, the median wait fell from 428, 389 and 163 ms to
315, 52 and 119 ms; both were still overloaded there (see [one-machine](one-machine.md)).

**A gateway never sends a bundle twice.** It could, since retry records make writes safe to repeat; but writes
without a session are not, and "which attempt does this error describe" is hard enough in one place. The client
does all retrying. A lost leader costs the bundles in flight 100 ms, in case their replies are on the way.

**Retry records are slots.** One record for each request ID, deleted when the client confirms it, is three
changed records a write: the new one, the old one and the session's floor. At 65,000 writes a second all of
them would be sorted, hashed and shipped to nine stores. With the slot as the ID modulo 1,024, and a client
that picks the lowest free slot, a write overwrites one record. A naive client that counts 1, 2, 3 still works.

**Admission is by cost.** Counting requests let a fill of creates or a walk of large directories, well within
"the rated load", outrun the slowest variant. A write to the tree now counts 3 and a listing 10, against 2.5
for each rated operation, which `ingest` and `browse` just fit.
